package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** A number, a collection or a table's rows, to which each of two actors adds. */
sealed interface Accumulator {
  int MAX_ELEMENT_COUNT = 1000;

  BigDecimal measureLevel(StoreState state);

  /** Adds what {@code count} further requests would add. */
  void addRepetitions(StoreSet stores, int count) throws IOException;

  default int getMaxRepetitionCount() {
    return MAX_ELEMENT_COUNT;
  }

  /** The seed, and the states after each actor alone and after a serial order. */
  record States(StoreState seed, StoreState first, StoreState second, StoreState both) {
    /** Lists those with the key pattern of {@code contested}. */
    List<Accumulator> listAccumulators(Resource contested) {
      List<StoreState.Entry> entries = listEntries(both, contested);
      List<Accumulator> candidates = new ArrayList<>();
      for (StoreState.Entry entry : entries) {
        List<StoredValue.Element> elements = entry.value().elements();
        if (entry.value().shape() != StoredValue.Shape.SEQUENCE) {
          elements.forEach(element -> candidates.add(createCounter(entry, element.name())));
        }
        candidates.add(
            new Elements(
                entry,
                elements.stream()
                    .filter(element -> !listElements(first, entry).contains(element))
                    .findFirst()
                    .or(() -> elements.stream().findFirst())
                    .orElse(new StoredValue.Element(Bytes.EMPTY, Bytes.EMPTY))));
      }
      List<StoreState.Entry> added =
          entries.stream().filter(entry -> seed.findValue(entry.key()).isEmpty()).toList();
      if (added.size() > 1) {
        candidates.add(new Rows(added.get(0), added.get(added.size() - 1)));
      }
      return candidates.stream().filter(this::sumsSteps).toList();
    }

    BigDecimal measureStep(Accumulator accumulator, StoreState end) {
      return accumulator.measureLevel(end).subtract(accumulator.measureLevel(seed));
    }

    private boolean sumsSteps(Accumulator candidate) {
      BigDecimal firstStep = measureStep(candidate, first);
      BigDecimal secondStep = measureStep(candidate, second);
      return firstStep.signum() * secondStep.signum() > 0
          && measureStep(candidate, both).abs().compareTo(firstStep.abs().max(secondStep.abs())) > 0
          && (!(candidate instanceof Counter)
              || firstStep.add(secondStep).compareTo(measureStep(candidate, both)) == 0);
    }

    private Counter createCounter(StoreState.Entry entry, Bytes field) {
      Counter counter = new Counter(entry, field, BigDecimal.ZERO, BigDecimal.ZERO);
      BigDecimal firstStep = measureStep(counter, first);
      BigDecimal secondStep = measureStep(counter, second);
      return new Counter(
          entry,
          field,
          counter.measureLevel(seed),
          firstStep.abs().compareTo(secondStep.abs()) < 0 ? firstStep : secondStep);
    }
  }

  /** An absent number counts as 0. {@code step} is the smaller of the actors' amounts. */
  record Counter(StoreState.Entry entry, Bytes field, BigDecimal start, BigDecimal step)
      implements Accumulator {
    @Override
    public BigDecimal measureLevel(StoreState state) {
      return listElements(state, entry).stream()
          .filter(element -> element.name().equals(field))
          .findFirst()
          .flatMap(element -> Tokens.parseNumber(element.value().toUtf8()))
          .orElse(BigDecimal.ZERO);
    }

    @Override
    public void addRepetitions(StoreSet stores, int count) throws IOException {
      BigDecimal value = start.add(step.multiply(BigDecimal.valueOf(count)));
      List<StoredValue.Element> elements = listElements(stores.snapshotState(), entry);
      elements.removeIf(element -> element.name().equals(field));
      elements.add(new StoredValue.Element(field, Bytes.ofUtf8(value.toPlainString())));
      replaceElements(stores, entry, elements);
    }

    @Override
    public int getMaxRepetitionCount() {
      double distance =
          CheckedCounter.MAX_DISTANCE + (step.signum() < 0 ? start.abs().doubleValue() : 0);
      return (int) Math.ceil(distance / step.abs().doubleValue());
    }
  }

  record Elements(StoreState.Entry entry, StoredValue.Element example) implements Accumulator {
    @Override
    public BigDecimal measureLevel(StoreState state) {
      return BigDecimal.valueOf(listElements(state, entry).size());
    }

    @Override
    public void addRepetitions(StoreSet stores, int count) throws IOException {
      List<StoredValue.Element> elements = listElements(stores.snapshotState(), entry);
      for (int index = 0; index < count; index++) {
        elements.add(
            example.name().isEmpty()
                ? example
                : new StoredValue.Element(
                    Bytes.ofUtf8(example.name().toUtf8() + index), example.value()));
      }
      replaceElements(stores, entry, elements);
    }
  }

  record Rows(StoreState.Entry first, StoreState.Entry second) implements Accumulator {
    @Override
    public BigDecimal measureLevel(StoreState state) {
      return BigDecimal.valueOf(listEntries(state, first.key()).size());
    }

    @Override
    public void addRepetitions(StoreSet stores, int count) throws IOException {
      stores.addCopies(first, second, count);
    }
  }

  private static List<StoreState.Entry> listEntries(StoreState state, Resource key) {
    String pattern = StoreDrivers.getPattern(key.withoutField());
    return state.entries().stream()
        .filter(entry -> StoreDrivers.getPattern(entry.key()).equals(pattern))
        .toList();
  }

  private static List<StoredValue.Element> listElements(StoreState state, StoreState.Entry entry) {
    return new ArrayList<>(
        state.findValue(entry.key()).map(StoredValue::elements).orElse(List.of()));
  }

  private static void replaceElements(
      StoreSet stores, StoreState.Entry entry, List<StoredValue.Element> elements)
      throws IOException {
    stores.replaceEntry(
        new StoreState.Entry(
            entry.key(), new StoredValue(entry.value().shape(), elements), entry.ttlMillis()));
  }
}
