package io.raceproof.agent.callsite;

import io.raceproof.agent.util.WeakKey;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * The {@link CalledMethods} of each version of each class, until its loader is collected. Unlike a
 * {@code WeakIdentityMap}, it runs no other table's cleanup, so a transformer may call it.
 * Thread-safe.
 */
final class CalledMethodsTable {
  private final Map<Object, Map<String, Set<CalledMethods>>> classesByLoader =
      new ConcurrentHashMap<>();

  void addVersion(ClassLoader loader, String className, CalledMethods called) {
    classesByLoader
        .computeIfAbsent(new LoaderKey(loader), key -> new ConcurrentHashMap<>(2))
        .computeIfAbsent(className, name -> new CopyOnWriteArraySet<>())
        .add(called);
  }

  Set<CalledMethods> findVersions(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    Map<String, Set<CalledMethods>> classes =
        loader == null ? null : classesByLoader.get(WeakKey.createLookupKey(loader));
    return classes == null ? Set.of() : classes.getOrDefault(type.getName(), Set.of());
  }

  private final class LoaderKey extends WeakKey {
    LoaderKey(ClassLoader loader) {
      super(loader);
    }

    @Override
    protected void cleanUp() {
      classesByLoader.remove(this);
    }
  }
}
