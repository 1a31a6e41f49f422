package com.woodvale.util;

import java.net.URI;

/** A TCP endpoint. The host name is resolved on each connect. */
public record Address(String host, int port) {
  public URI toUri(String path) {
    return URI.create("http://" + this + path);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
