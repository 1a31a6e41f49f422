package com.example.shop.inventory;

import java.util.Optional;
import org.springframework.data.jpa.repository.JpaRepository;

interface StockRepository extends JpaRepository<Stock, String> {
  Optional<Stock> findBySku(String sku);
}
