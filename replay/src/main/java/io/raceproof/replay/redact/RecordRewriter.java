package io.raceproof.replay.redact;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.replay.minimize.OperationRewriting;
import io.raceproof.stores.api.ValueRewriter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes every text, value and operation in a tree of records and lists to a {@link
 * SecretRewriter}. It uses reflection, so that a field which is added to a proof is covered too.
 * Not thread-safe.
 */
final class RecordRewriter implements ValueRewriter {
  /** What comes from code, configuration or the recording, and must stay equal to it. */
  private static final Set<Class<?>> KEPT_TYPES =
      Set.of(Site.class, Origin.class, Position.class, Declarations.class);

  private static final Set<String> KEPT_COMPONENTS =
      Set.of("rootCauses", "store", "borrowedEvents", "readerExamples");

  private final SecretRewriter rewriter;

  /** The runs of a proof repeat most operations and values. */
  private final Map<Operation, Operation> operations = new HashMap<>();

  private final Map<Bytes, Bytes> values = new HashMap<>();

  /** An original's digest would confirm a guess of it. */
  private final Map<ValueSummary, ValueSummary> summaries = new HashMap<>();

  RecordRewriter(SecretRewriter rewriter) {
    this.rewriter = rewriter;
  }

  /** Only visits {@code root}, with the parts that {@link #rewriteRecord} keeps. */
  void visitAll(@Nullable Object root) {
    if (root instanceof List<?> list) {
      list.forEach(this::visitAll);
    } else if (root instanceof Event event) {
      rewriteOperation(event);
      visitAll(List.of(event.site(), event.origin(), event.accesses(), event.operation().target()));
    } else if (root instanceof Record record && !(root instanceof ValueSummary)) {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        visitAll(readComponent(record, component));
      }
    } else {
      rewriteObject(root);
    }
  }

  <T extends Record> T rewriteRecord(T root, Class<T> type) {
    Object rewritten = rewriteObject(root);
    // A summary may precede its value.
    return type.cast(Objects.requireNonNull(summaries.isEmpty() ? rewritten : rewriteObject(root)));
  }

  @Override
  public Bytes rewriteValue(String name, Bytes value) {
    return values.computeIfAbsent(
        value,
        original -> {
          Bytes rewritten = rewriter.rewriteValue(name, original);
          if (!rewritten.equals(original)) {
            summaries.put(ValueSummary.of(original), ValueSummary.of(rewritten));
          }
          return rewritten;
        });
  }

  @Override
  public Bytes rewriteName(Bytes name) {
    return rewriteValue("", name);
  }

  @Override
  public void visitSyntax(String text) {
    rewriteText("", text);
  }

  private @Nullable Object rewriteObject(@Nullable Object object) {
    if (object instanceof String text) {
      return rewriteText("", text);
    } else if (object instanceof Bytes bytes) {
      return rewriteValue("", bytes);
    } else if (object instanceof ValueSummary summary) {
      return summaries.getOrDefault(summary, summary);
    } else if (object instanceof List<?> list) {
      return list.stream().map(this::rewriteObject).toList();
    }
    return object instanceof Record record && !KEPT_TYPES.contains(record.getClass())
        ? rewriteComponents(record)
        : object;
  }

  private Record rewriteComponents(Record record) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    @Nullable Object[] arguments = new Object[components.length];
    boolean changed = false;
    for (int index = 0; index < components.length; index++) {
      Object original = readComponent(record, components[index]);
      if (original instanceof Operation && record instanceof Event event) {
        arguments[index] = rewriteOperation(event);
      } else {
        arguments[index] =
            KEPT_COMPONENTS.contains(components[index].getName())
                ? original
                : rewriteObject(original);
      }
      changed |= !Objects.equals(arguments[index], original);
    }
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    try {
      return changed ? record.getClass().getConstructor(types).newInstance(arguments) : record;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + record.getClass(), e);
    }
  }

  private Operation rewriteOperation(Event event) {
    return event.operation().protocol() == Protocol.RUNTIME
        ? event.operation()
        : operations.computeIfAbsent(
            event.operation(),
            original -> {
              Operation operation = rewriteParts(event);
              return operation
                  .withTarget(rewriteText("", operation.target()))
                  .withContent(
                      rewriter.rewriteEncoded(operation.request()),
                      rewriter.rewriteEncoded(operation.response()),
                      rewriter.rewriteEncoded(operation.seedHints()));
            });
  }

  private Operation rewriteParts(Event event) {
    try {
      return OperationRewriting.rewriteOperation(event, this, this);
    } catch (RuntimeException undecodable) {
      Operation operation = event.operation();
      return operation.withContent(
          rewriteValue("", operation.request()),
          rewriteValue("", operation.response()),
          rewriteValue("", operation.seedHints()));
    }
  }

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }
}
