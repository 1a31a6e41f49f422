package com.example.shop.tracking;

public record StatusChanged(long orderId, String status) {}
