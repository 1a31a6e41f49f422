package com.example.shop.inventory;

import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

@RestController
class StockController {
  private final StockRepository stocks;

  record Quantity(int quantity) {}

  StockController(StockRepository stocks) {
    this.stocks = stocks;
  }

  @PostMapping("/stock/{sku}")
  void addProduct(@PathVariable String sku, @RequestBody Quantity body) {
    stocks.save(new Stock(sku, body.quantity()));
  }

  @PostMapping("/stock/{sku}/reservations")
  @Transactional
  boolean reserveStock(@PathVariable String sku, @RequestBody Quantity body) {
    return stocks.findBySku(sku).map(stock -> stock.tryRemove(body.quantity())).orElse(false);
  }
}
