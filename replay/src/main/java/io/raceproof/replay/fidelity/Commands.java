package io.raceproof.replay.fidelity;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.ValueRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The parts of a store's command. Any other event has none. */
final class Commands {
  private Commands() {}

  static String describeSyntax(Event event) {
    return findDriver(event).map(driver -> driver.describeSyntax(event)).orElse("");
  }

  static String describeResult(Event event) {
    return findDriver(event).map(driver -> driver.describeResult(event)).orElse("");
  }

  static List<String> listTestedValues(Event event) {
    return findDriver(event).map(driver -> driver.listTestedValues(event)).orElse(List.of());
  }

  static List<String> listArguments(Event event) {
    ValueList arguments = new ValueList(new ArrayList<>());
    findDriver(event)
        .ifPresent(
            driver -> driver.rewriteOperation(event, arguments, new ValueList(new ArrayList<>())));
    return arguments.values;
  }

  static List<String> listResultValues(Event event) {
    ValueList results = new ValueList(new ArrayList<>());
    findDriver(event)
        .ifPresent(
            driver -> driver.rewriteOperation(event, new ValueList(new ArrayList<>()), results));
    return results.values;
  }

  /** Includes the accesses that are recorded at another of {@code events}, such as a commit. */
  static List<Access> listAccesses(Event event, List<Event> events) {
    return Stream.concat(
            event.accesses().stream(),
            findDriver(event).stream()
                .flatMap(driver -> driver.listLatentAccesses(event, events).stream()))
        .toList();
  }

  private static Optional<StoreDriver> findDriver(Event event) {
    return StoreDrivers.findStoreDriver(event.operation().protocol())
        .filter(driver -> event.kind() == EventKind.COMMAND);
  }

  private record ValueList(List<String> values) implements ValueRewriter {
    @Override
    public Bytes rewriteValue(String name, Bytes value) {
      values.add(value.toUtf8());
      return value;
    }

    @Override
    public Bytes rewriteName(Bytes name) {
      return rewriteValue("", name);
    }

    @Override
    public void visitSyntax(String text) {}
  }
}
