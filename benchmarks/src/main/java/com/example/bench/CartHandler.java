package com.example.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Stores a priced cart, or passes it on. Thread-safe. */
interface CartHandler {
  void handleCart(ObjectNode cart) throws Exception;
}
