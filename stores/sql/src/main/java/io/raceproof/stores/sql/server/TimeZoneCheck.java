package io.raceproof.stores.sql.server;

import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a run that may compare a service's time with the server's in other zones than recorded. */
final class TimeZoneCheck {
  private static final Pattern LOCAL_CLOCK =
      Pattern.compile(
          "(?i)\\b(now|sysdate|curdate|curtime|localtime(stamp)?|current_(date|time|timestamp))\\b");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private TimeZoneCheck() {}

  static Optional<UnknownRead> findDoubt(
      Database database, List<BoundStatement> recorded, List<BoundStatement> run) {
    if (run.stream().noneMatch(TimeZoneCheck::readsServerClock)
        || run.stream().noneMatch(TimeZoneCheck::exchangesTime)) {
      return Optional.empty();
    }
    for (BoundStatement statement : run) {
      String service = statement.event().origin().service();
      SessionDefaults actual = statement.session().server().defaults();
      List<String> expected =
          recorded.stream()
              .filter(other -> other.event().origin().service().equals(service))
              .flatMap(other -> Stream.ofNullable(other.session().server().defaults()))
              .map(TimeZoneCheck::describeOffsets)
              .toList();
      if (actual != null && !expected.isEmpty() && !expected.contains(describeOffsets(actual))) {
        return Optional.of(
            new UnknownRead(
                statement.event().getId(),
                database.createResource("", ""),
                false,
                "the time zone offsets of %s are %s in the sandbox, but %s in production"
                    .formatted(service, describeOffsets(actual), expected.get(0)),
                "set `services." + service + ".env.TZ` to production's time zone"));
      }
    }
    return Optional.empty();
  }

  private static String describeOffsets(SessionDefaults defaults) {
    return defaults.clientOffset() + " (JVM) and " + defaults.serverOffset() + " (SQL session)";
  }

  private static boolean readsServerClock(BoundStatement statement) {
    return LOCAL_CLOCK.matcher(statement.execution().statement().template()).find()
        || (statement.getModel().kind().isInsert()
            && !statement.scans().isEmpty()
            && statement.getTarget().table().columns().stream()
                .anyMatch(
                    column ->
                        column.fallback() == Table.Fallback.DEFAULT
                            && column.typeName().matches("date.*|timestamp.*")));
  }

  private static boolean exchangesTime(BoundStatement statement) {
    return Stream.concat(
            statement.execution().statement().values().stream(),
            statement.getResult().rows().stream().flatMap(List::stream))
        .map(SqlValue::text)
        .anyMatch(text -> DATE.matcher(text).lookingAt());
  }
}
