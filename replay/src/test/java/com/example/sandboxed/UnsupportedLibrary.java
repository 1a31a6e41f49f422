package com.example.sandboxed;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** Loads a version of OkHttp that has none of the methods that its hook instruments. */
final class UnsupportedLibrary {
  private UnsupportedLibrary() {}

  static String loadClient() throws IOException, ClassNotFoundException {
    Path directory = Files.createTempDirectory(Path.of(""), "okhttp");
    Path source =
        Files.writeString(
            directory.resolve("OkHttpClient.java"), "package okhttp3; class OkHttpClient {}");
    ToolProvider.getSystemJavaCompiler()
        .run(
            null,
            null,
            null,
            "-proc:none",
            "-cp",
            directory.toString(),
            "-d",
            directory.toString(),
            source.toString());
    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, null)) {
      return loader.loadClass("okhttp3.OkHttpClient").getName();
    }
  }
}
