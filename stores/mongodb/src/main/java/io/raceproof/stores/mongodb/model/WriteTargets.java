package io.raceproof.stores.mongodb.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the collections that a command writes, without a model of its statements. */
public final class WriteTargets {
  private WriteTargets() {}

  /** {@code request} is the unredacted command, which was sent to {@code database}. */
  public static List<Namespace> listTargets(String database, Document request) {
    String name = request.getFirstName();
    Stream<Namespace> targets =
        switch (name) {
          case "aggregate" ->
              request.listDocuments("pipeline").stream()
                  .filter(stage -> stage.hasField("$out") || stage.hasField("$merge"))
                  .map(stage -> parseTarget(database, stage.findValue(stage.getFirstName())));
          case "mapReduce", "mapreduce" ->
              Stream.of(parseTarget(database, request.findValue("out")));
          case "bulkWrite" ->
              request.listDocuments("nsInfo").stream()
                  .map(entry -> parseNamespace(entry.getText("ns")));
          case "renameCollection" -> Stream.of(parseNamespace(request.getText("to")));
          default ->
              MongoCommand.isWrite(name) || name.equals("drop")
                  ? Stream.of(new Namespace(database, request.getText(name)))
                  : Stream.empty();
        };
    return targets.filter(target -> !target.collection().isEmpty()).distinct().toList();
  }

  /** A target is a collection's name, or a document that holds one and perhaps a database. */
  private static Namespace parseTarget(String database, @Nullable Value target) {
    if (!(target instanceof Document options)) {
      return new Namespace(database, target instanceof Scalar name ? name.text() : "");
    }
    return Stream.of("into", "coll", "replace", "merge", "reduce")
        .filter(options::hasField)
        .findFirst()
        .map(
            field ->
                parseTarget(
                    options.hasField("db") ? options.getText("db") : database,
                    options.findValue(field)))
        .orElse(new Namespace(database, ""));
  }

  private static Namespace parseNamespace(String text) {
    int dotIndex = text.indexOf('.');
    return new Namespace(text.substring(0, Math.max(0, dotIndex)), text.substring(dotIndex + 1));
  }
}
