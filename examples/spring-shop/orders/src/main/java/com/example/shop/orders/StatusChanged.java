package com.example.shop.orders;

public record StatusChanged(long orderId, String status) {}
