package io.raceproof.replay.oracle;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.GeneratedKeys;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replaces the clock readings, random values and allocated ids of one run with placeholders. */
final class ValueMask {
  static final String ID = "<id>";
  static final String UUID_REGEX = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
  private static final String TIME_PREFIX = "<time";
  private static final Pattern MASKABLE =
      Pattern.compile(
          ("(?<uuid>" + UUID_REGEX + ")")
              + "|(?<dateTime>\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:\\d\\d:\\d\\d)(?:\\.\\d+)?"
              + "|(?<epochSeconds>\\d{10})(?:\\d{3}){0,3}(?:\\.\\d+)?(?![A-Za-z0-9])"
              + "|(?<prefix>[A-Za-z]*)(?<number>\\d+)(?![A-Za-z0-9])"
              + "|[A-Za-z0-9]+");
  private static final int UUID_VERSION_INDEX = 14;
  private static final int MIN_RANDOM_TOKEN_LENGTH = 6;
  private static final long MAX_CLOCK_DISTANCE_SECONDS = Duration.ofDays(730).toSeconds();

  /**
   * Times are compared at this resolution, so that a lost extension of a deadline still shows. It
   * is prime, so that round offsets from the clock lie far from a rounding boundary.
   */
  private static final double TIME_RESOLUTION_SECONDS = 1627;

  private final Inputs inputs;
  private final long clockSeconds;
  private final Set<String> allocatedIds;
  private final String randomText;
  private final NoiseMask noise;
  private final Map<Resource, Resource> maskedResources = new HashMap<>();

  ValueMask(Run run, Inputs inputs, long clockSeconds, Set<String> allocatedIds, NoiseMask noise) {
    this.noise = noise;
    this.inputs = inputs;
    this.clockSeconds = clockSeconds;
    this.allocatedIds = allocatedIds;
    this.randomText = renderRandomValues(run);
  }

  /** Returns a mask for one event, whose run's inputs and random values are not known. */
  static ValueMask forEvent(Event event, Set<String> allocatedIds) {
    Run noRun = new Run(List.of(), List.of(), new StoreState(List.of()));
    return new ValueMask(
        noRun,
        new Inputs(noRun.finalState(), noRun, List.of()),
        event.position().startMicros() / 1_000_000,
        allocatedIds,
        NoiseMask.EMPTY);
  }

  static boolean containsPlaceholder(String maskedText) {
    return maskedText.contains(ID) || containsTime(maskedText);
  }

  static boolean containsTime(String maskedText) {
    return maskedText.contains(TIME_PREFIX);
  }

  static Stream<ConsumedValue> streamConsumedValues(List<RunStep> steps) {
    return steps.stream()
        .map(RunStep::event)
        .filter(event -> event.kind() == EventKind.VALUES)
        .flatMap(event -> ConsumedValue.decodeAll(event.operation().request()).stream());
  }

  String maskText(String text) {
    return maskValue("", text);
  }

  /** Masks {@code text}, which is stored under {@code name}. */
  String maskValue(String name, String text) {
    Matcher matcher =
        MASKABLE.matcher(noise.maskValue(name, inputs.maskCorrelationIds(text), inputs));
    return matcher.replaceAll(match -> Matcher.quoteReplacement(maskToken(matcher)));
  }

  boolean isNoisyNumber(String name) {
    return noise.isNoisyNumber(name);
  }

  String maskBytes(Bytes bytes) {
    return maskText(Text.decodeBytes(bytes));
  }

  Resource maskResource(Resource resource) {
    return maskedResources.computeIfAbsent(
        resource,
        unused ->
            new Resource(resource.store(), maskText(resource.key()), maskText(resource.field())));
  }

  /** Returns the random and allocated ids in {@code text}. */
  List<String> findGeneratedIds(String text) {
    List<String> ids =
        noise.streamMaskedTokens(text, inputs).collect(Collectors.toCollection(ArrayList::new));
    for (Matcher matcher = MASKABLE.matcher(text); matcher.find(); ) {
      if (maskToken(matcher).contains(ID)) {
        ids.add(matcher.group());
      }
    }
    return ids;
  }

  private String maskToken(Matcher match) {
    String token = match.group();
    if (match.group("dateTime") != null) {
      try {
        return maskTime(
            LocalDateTime.parse(match.group("dateTime").replace(' ', 'T'))
                .toEpochSecond(ZoneOffset.UTC));
      } catch (DateTimeParseException notTime) {
        return token;
      }
    }
    if (match.group("epochSeconds") != null) {
      long epochSeconds = Long.parseLong(match.group("epochSeconds"));
      if (Math.abs(epochSeconds - clockSeconds) <= MAX_CLOCK_DISTANCE_SECONDS) {
        return maskTime(epochSeconds);
      }
    }
    String withoutKeys = GeneratedKeys.maskText(token);
    if (!withoutKeys.equals(token) && !inputs.isPreexisting(token)) {
      return withoutKeys;
    }
    if (match.group("number") != null
        && allocatedIds.contains(match.group("number").replaceFirst("^0+", ""))) {
      return match.group("prefix") + ID;
    }
    // A UUID of version 3 or 5 is a hash of a name, so it is as stable as that name.
    boolean random =
        (match.group("uuid") != null && "35".indexOf(token.charAt(UUID_VERSION_INDEX)) < 0)
            || (token.length() >= MIN_RANDOM_TOKEN_LENGTH
                && randomText.contains(token.toLowerCase(Locale.ROOT)));
    return random && !inputs.isPreexisting(token) ? ID : token;
  }

  private String maskTime(long epochSeconds) {
    long offset = Math.round((epochSeconds - clockSeconds) / TIME_RESOLUTION_SECONDS);
    return offset == 0
        ? TIME_PREFIX + ">"
        : String.format(Locale.ROOT, "%s%+d>", TIME_PREFIX, offset);
  }

  /** Renders the run's random values in the radixes in which programs print them. */
  private static String renderRandomValues(Run run) {
    StringBuilder hexadecimal = new StringBuilder();
    StringBuilder otherRadixes = new StringBuilder();
    for (ConsumedValue consumed : streamConsumedValues(run.steps()).toList()) {
      hexadecimal.append(HexFormat.of().toHexDigits(consumed.value()));
      for (int radix : new int[] {10, 36}) {
        otherRadixes
            .append(' ')
            .append(Long.toString(consumed.value(), radix))
            .append(' ')
            .append(Long.toUnsignedString(consumed.value(), radix));
      }
    }
    return hexadecimal.append(otherRadixes).toString();
  }
}
