package io.raceproof.redaction.sql;

import io.raceproof.redaction.Redactor;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The names of a statement's values. Most depend only on its template and the values' types, so a
 * plan serves later executions too. Its lists must not be modified. Thread-safe.
 */
final class NamingPlan {
  /** Direct-mapped by template. Plans are referenced weakly, because no budget covers them. */
  private static final AtomicReferenceArray<@Nullable WeakReference<NamingPlan>> CACHE =
      new AtomicReferenceArray<>(1024);

  private final String template;
  private final StatementModel model;
  private final Object nameRules;
  private final List<SqlValue.Type> slotTypes;
  private final List<Set<String>> slotNames;
  private final List<Row> slotRows = new ArrayList<>();
  private volatile @Nullable Output cachedOutput;

  /** {@code valueIndexes} are those of the cells that a label may name. */
  record Row(List<Set<String>> names, List<Integer> valueIndexes) {}

  private record Output(List<String> labels, Row row) {}

  private NamingPlan(Execution execution, Redactor redactor, NameResolver resolver) {
    template = execution.statement().template();
    model = execution.model();
    nameRules = redactor.getNameRules();
    slotTypes = execution.statement().values().stream().map(SqlValue::type).toList();
    slotNames = resolver.listSlotNames(execution.statement(), model);
    int start = 0;
    for (int end : NameResolver.listRowEnds(model, slotTypes.size())) {
      List<Set<String>> names = slotNames.subList(start, end);
      slotRows.add(new Row(names, LabeledColumns.listValueIndexes(names, List.of())));
      start = end;
    }
  }

  static NamingPlan getPlan(
      Execution execution, Redactor redactor, Function<String, SchemaNames> catalog) {
    int slot = execution.statement().template().hashCode() & (CACHE.length() - 1);
    WeakReference<NamingPlan> reference = CACHE.get(slot);
    NamingPlan plan = reference == null ? null : reference.get();
    if (plan == null || !plan.appliesTo(execution, redactor)) {
      NameResolver resolver = new NameResolver(redactor, catalog);
      plan = new NamingPlan(execution, redactor, resolver);
      if (!resolver.isDependentOnData()) {
        CACHE.set(slot, new WeakReference<>(plan));
      }
    }
    return plan;
  }

  List<Set<String>> getSlotNames() {
    return slotNames;
  }

  /** Returns the slots of each inserted row, or else all slots as one row. */
  List<Row> getSlotRows() {
    return slotRows;
  }

  /** Returns the names of the result of {@code execution}, to which this plan applies. */
  Row getOutput(Execution execution, Redactor redactor, Function<String, SchemaNames> catalog) {
    List<String> labels = execution.result().columns();
    boolean composite = false;
    for (int index = 0; index < labels.size() && !composite; index++) {
      composite = SqlRedaction.hasCompositeCell(execution, index);
    }
    Output cached = cachedOutput;
    if (!composite && cached != null && cached.labels.equals(labels)) {
      return cached.row;
    }
    NameResolver resolver = new NameResolver(redactor, catalog);
    List<Set<String>> names = resolver.listOutputNames(execution);
    Row row = new Row(names, LabeledColumns.listValueIndexes(names, slotNames));
    if (!composite && !resolver.isDependentOnData()) {
      cachedOutput = new Output(labels, row);
    }
    return row;
  }

  @SuppressWarnings("ReferenceEquality") // Models are cached, and costly to compare.
  private boolean appliesTo(Execution execution, Redactor redactor) {
    List<SqlValue> values = execution.statement().values();
    boolean applies =
        model == execution.model()
            && nameRules == redactor.getNameRules()
            && slotTypes.size() == values.size()
            && template.equals(execution.statement().template());
    for (int index = 0; applies && index < values.size(); index++) {
      applies = slotTypes.get(index) == values.get(index).type();
    }
    return applies;
  }
}
