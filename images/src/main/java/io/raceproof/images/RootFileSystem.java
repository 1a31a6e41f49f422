package io.raceproof.images;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tree that an image's layers form. It is built in memory, where links resolve as they do in
 * the container, and then written once. So no write follows a link, and none can leave the root.
 */
final class RootFileSystem {
  private static final String WHITEOUT_PREFIX = ".wh.";
  private static final String OPAQUE_WHITEOUT = ".wh..wh..opq";
  private static final int MAX_LINK_COUNT = 40;
  private static final int MAX_DEPTH = 256;

  private final Directory root = new Directory();

  private sealed interface Node {}

  private record RegularFile(Path content) implements Node {}

  private record SymbolicLink(String target) implements Node {}

  private static final class Directory implements Node {
    final Map<String, Node> children = new HashMap<>();
  }

  /** Applies the layer that is extracted in {@code layerDirectory} on top of the earlier ones. */
  void applyLayer(Path layerDirectory) throws IOException {
    List<Layer.Entry> entries = Layer.read(layerDirectory).entries();
    // A whiteout hides only lower layers, wherever it stands in its own.
    for (Layer.Entry entry : entries) {
      applyWhiteout(splitPath(entry.path()));
    }
    for (int index = 0; index < entries.size(); index++) {
      Layer.Entry entry = entries.get(index);
      List<String> names = splitPath(entry.path());
      if (names.isEmpty() || names.stream().anyMatch(name -> name.startsWith(WHITEOUT_PREFIX))) {
        continue;
      }
      Map<String, Node> siblings = resolveParent(names).children;
      String name = getLastName(names);
      siblings.put(
          name,
          switch (entry.kind()) {
            case FILE -> new RegularFile(Layer.getContentFile(layerDirectory, index));
            case DIRECTORY -> siblings.get(name) instanceof Directory kept ? kept : new Directory();
            case SYMBOLIC_LINK -> new SymbolicLink(entry.linkTarget());
            case HARD_LINK -> resolveHardLink(entry);
          });
    }
  }

  /** Writes the tree with hard links to the layers' files, and returns the space that it adds. */
  long writeTree(Path directory) throws IOException {
    try {
      return writeNode(root, directory);
    } catch (InvalidPathException e) {
      throw new ImageException(
          "this locale cannot encode its file name " + e.getInput(),
          "start the worker with LC_ALL=C.UTF-8");
    }
  }

  private static long writeNode(Node node, Path path) throws IOException {
    if (node instanceof RegularFile file) {
      Files.createLink(path, file.content);
      return 0;
    }
    long byteCount = Layer.BLOCK_BYTES;
    if (node instanceof SymbolicLink link) {
      Files.createSymbolicLink(path, Path.of(link.target));
    } else {
      Files.createDirectory(path);
      for (Map.Entry<String, Node> child : ((Directory) node).children.entrySet()) {
        byteCount += writeNode(child.getValue(), path.resolve(child.getKey()));
      }
    }
    return byteCount;
  }

  /** Follows no link: below one, the layer has a directory that replaces it. */
  private void applyWhiteout(List<String> names) {
    if (names.isEmpty() || !getLastName(names).startsWith(WHITEOUT_PREFIX)) {
      return;
    }
    Directory directory = root;
    for (String name : names.subList(0, names.size() - 1)) {
      if (!(directory.children.get(name) instanceof Directory child)) {
        return;
      }
      directory = child;
    }
    if (getLastName(names).equals(OPAQUE_WHITEOUT)) {
      directory.children.clear();
    } else {
      directory.children.remove(getLastName(names).substring(WHITEOUT_PREFIX.length()));
    }
  }

  private Node resolveHardLink(Layer.Entry entry) throws ImageException {
    List<String> names = splitPath(entry.linkTarget());
    @Nullable Node target =
        names.isEmpty() ? null : resolveParent(names).children.get(getLastName(names));
    if (target == null || target instanceof Directory) {
      throw ImageException.ofInvalidContent(
          "its hard link %s names %s, which is not one of its files"
              .formatted(entry.path(), entry.linkTarget()));
    }
    return target;
  }

  /** Returns the directory that holds {@code names}, and creates it if needed. */
  private Directory resolveParent(List<String> names) throws ImageException {
    Deque<String> remaining = new ArrayDeque<>(names.subList(0, names.size() - 1));
    Deque<Directory> ancestors = new ArrayDeque<>();
    Directory directory = root;
    int linkCount = 0;
    while (!remaining.isEmpty()) {
      String name = remaining.removeFirst();
      if (name.equals("..")) {
        directory = ancestors.isEmpty() ? root : ancestors.pop();
      } else if (!name.isEmpty() && !name.equals(".")) {
        Node node = directory.children.computeIfAbsent(name, absent -> new Directory());
        if (node instanceof Directory child && ancestors.size() < MAX_DEPTH) {
          ancestors.push(directory);
          directory = child;
        } else if (node instanceof SymbolicLink link && ++linkCount <= MAX_LINK_COUNT) {
          String[] targetNames = link.target.split("/", -1);
          for (int index = targetNames.length - 1; index >= 0; index--) {
            remaining.addFirst(targetNames[index]);
          }
          if (link.target.startsWith("/")) {
            ancestors.clear();
            directory = root;
          }
        } else {
          throw ImageException.ofInvalidContent(
              "its entry %s lies below a file, a cycle of links or over %d directories"
                  .formatted(String.join("/", names), MAX_DEPTH));
        }
      }
    }
    return directory;
  }

  private static List<String> splitPath(String path) throws ImageException {
    List<String> names = new ArrayList<>();
    for (String name : path.split("/", -1)) {
      if (name.equals("..")) {
        if (names.isEmpty()) {
          throw ImageException.ofInvalidContent("its layer entry " + path + " escapes the root");
        }
        names.remove(names.size() - 1);
      } else if (!name.isEmpty() && !name.equals(".")) {
        names.add(name);
      }
    }
    return names;
  }

  private static String getLastName(List<String> names) {
    return names.get(names.size() - 1);
  }
}
