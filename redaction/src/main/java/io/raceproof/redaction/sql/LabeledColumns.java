package io.raceproof.redaction.sql;

import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.sql.model.SqlKeys;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the cells of a row that its label, such as the content of {@code name}, names. */
final class LabeledColumns {
  /** JPA stores the keys of a map {@code x} in the column {@code x_KEY}. */
  private static final String KEY_SUFFIX = "_key";

  private LabeledColumns() {}

  /** Returns each {@code x} whose {@code x_key} is in {@code columns}. The set ignores case. */
  static Set<String> listMapNames(Stream<String> columns) {
    return columns
        .filter(LabeledColumns::isMapKey)
        .map(name -> name.substring(0, name.length() - KEY_SUFFIX.length()))
        .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
  }

  /** {@code names} and {@code filterNames} hold the names of each cell and of each filter value. */
  static List<Integer> listValueIndexes(List<Set<String>> names, List<Set<String>> filterNames) {
    Set<String> mapNames =
        listMapNames(Stream.concat(names.stream(), filterNames.stream()).flatMap(Set::stream));
    List<Integer> indexes =
        IntStream.range(0, names.size())
            .filter(
                index ->
                    names.get(index).stream()
                        .anyMatch(
                            name -> SiblingNames.isValueField(name) || mapNames.contains(name)))
            .boxed()
            .toList();
    return indexes.isEmpty() && !mapNames.isEmpty() ? listRenamedValueIndexes(names) : indexes;
  }

  /** A map's value under any name is the row's only data, or else follows the key. */
  private static List<Integer> listRenamedValueIndexes(List<Set<String>> names) {
    List<Integer> dataIndexes =
        IntStream.range(0, names.size())
            .filter(
                index ->
                    names.get(index).stream()
                        .noneMatch(name -> isMapKey(name) || SqlKeys.isIdentifier(name)))
            .boxed()
            .toList();
    return dataIndexes.size() == 1
        ? dataIndexes
        : dataIndexes.stream()
            .filter(
                index ->
                    index > 0 && names.get(index - 1).stream().anyMatch(LabeledColumns::isMapKey))
            .toList();
  }

  private static boolean isMapKey(String name) {
    return name.regionMatches(
        true, name.length() - KEY_SUFFIX.length(), KEY_SUFFIX, 0, KEY_SUFFIX.length());
  }
}
