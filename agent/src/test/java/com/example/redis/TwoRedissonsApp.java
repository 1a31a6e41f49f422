package com.example.redis;

import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads Redisson from the class path in the third argument, as a second web application would, and
 * then runs {@link RedissonApplication}.
 */
public final class TwoRedissonsApp {
  private TwoRedissonsApp() {}

  public static void main(String[] arguments) throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String element : arguments[2].split(File.pathSeparator, -1)) {
      classPath.add(new File(element).toURI().toURL());
    }
    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Class<?> config = loader.loadClass("org.redisson.config.Config");
      try {
        loader
            .loadClass("org.redisson.Redisson")
            .getMethod("create", config)
            .invoke(null, config.getConstructor().newInstance());
      } catch (InvocationTargetException noServerAddress) {
        // The hook has already met this version's constructor.
      }
      RedissonApplication.main(arguments);
    }
  }
}
