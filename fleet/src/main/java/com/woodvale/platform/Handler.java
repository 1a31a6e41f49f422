package com.woodvale.platform;

import com.woodvale.util.Document;

/** Service code for one endpoint. It is called from many threads at once. */
public interface Handler {
  Document handle(Shop shop, Document request);
}
