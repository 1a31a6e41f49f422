package com.woodvale.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.woodvale.util.Document;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.stream.Collectors;

/** How a flow serializes the documents that it stores. */
public enum ValueEncoding {
  JSON,
  BASE64_JSON,
  FORM;

  public String encode(Document document) {
    return switch (this) {
      case JSON -> document.toString();
      case BASE64_JSON -> Base64.getEncoder().encodeToString(document.toString().getBytes(UTF_8));
      case FORM ->
          document.getFieldNames().stream()
              .map(name -> name + "=" + URLEncoder.encode(document.getText(name), UTF_8))
              .collect(Collectors.joining("&"));
    };
  }

  public Document decode(String value) {
    return switch (this) {
      case JSON -> Document.parse(value);
      case BASE64_JSON -> Document.parse(new String(Base64.getDecoder().decode(value), UTF_8));
      case FORM -> decodeForm(value);
    };
  }

  private static Document decodeForm(String form) {
    Document document = Document.EMPTY;
    for (String pair : form.split("&", -1)) {
      int separatorIndex = pair.indexOf('=');
      if (separatorIndex > 0) {
        document =
            document.with(
                pair.substring(0, separatorIndex),
                URLDecoder.decode(pair.substring(separatorIndex + 1), UTF_8));
      }
    }
    return document;
  }
}
