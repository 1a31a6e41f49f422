package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.ByteTable;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.ConsumedValue.Source;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.redaction.EntryCredentials.Credential;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Removes from one entry's events the credentials that were recognized only later: a login stores
 * its token before the response shows that it is one. It must see the events in their order of
 * emission. Not thread-safe.
 */
public final class EventScrubber {
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

  /** One random double, as for a jitter or a sampling decision, is too little to make a token. */
  private static final int MAX_KEPT_RANDOM_BITS = 53;

  private static final int MAX_UUID_COUNT = 1024;
  private static final int UUID_DIGIT_COUNT = 32;
  private static final byte[] UUID_CHARACTER_MASKS =
      ByteTable.createTable(
          character -> HexFormat.isHexDigit(character) || character == '-' ? -1 : 0);

  private final EntryCredentials credentials;

  /** The hexadecimal digits of the UUIDs that earlier events show anyway. */
  private final Set<String> recordedUuids = new HashSet<>();

  private ShortCodes lateCodes = new ShortCodes(List.of());

  public EventScrubber(EntryCredentials credentials) {
    this.credentials = credentials;
  }

  public Event scrubEvent(Event event) {
    return scrubEvent(event, event.operation());
  }

  /**
   * As {@link #scrubEvent(Event)}, and also inside the encodings of the event's {@code values}.
   *
   * @param knownCount how many of the credentials were known before the entry's first event
   */
  public Event scrubEncodedValues(Event event, OperationValues values, int knownCount) {
    List<Credential> all = credentials.getCredentials();
    lateCodes = new ShortCodes(all.subList(knownCount, all.size()));
    return scrubEvent(event, values.rewriteValues(event, this::scrubValue, this::scrubValue));
  }

  /** An operation may itself encode a value, as SQL does with binary data and line breaks. */
  private byte[] scrubValue(byte[] value) {
    byte[] scrubbed = lateCodes.replaceInValue(scrubNestedTexts(value));
    return value.length < Sensitivity.MIN_TOKEN_LENGTH
        ? scrubbed
        : credentials.replaceOccurrences(scrubbed);
  }

  private byte[] scrubNestedTexts(byte[] value) {
    return NestedTexts.rewriteTexts(value, credentials::replaceOccurrences);
  }

  /** {@code operation} replaces that of {@code event}. */
  private Event scrubEvent(Event event, Operation operation) {

    Operation scrubbed =
        new Operation(
            operation.protocol(),
            operation.target(),
            event.kind() == EventKind.VALUES
                ? scrubValues(operation.request())
                : scrubBytes(operation.request()),
            scrubBytes(operation.response()),
            operation.completion(),
            scrubBytes(operation.seedHints()));
    recordUuids(scrubbed.request().unwrap());
    boolean contentChanged = !scrubbed.equals(event.operation());
    return event
        .withOperation(scrubbed)
        .withAccesses(
            removeFoldedCopies(event.accesses())
                .map(access -> scrubAccess(access, contentChanged))
                .toList());
  }

  /** Applies the pattern only to the runs of its characters that are long enough. */
  private void recordUuids(byte[] content) {
    int runLength = 0;
    for (int index = 0; index <= content.length; index++) {
      int mask = index < content.length ? UUID_CHARACTER_MASKS[content[index] & 0xff] : 0;
      if (runLength >= UUID_DIGIT_COUNT && mask == 0) {
        UUID_TEXT
            .matcher(new String(content, index - runLength, runLength, ISO_8859_1))
            .results()
            .limit(Math.max(0, MAX_UUID_COUNT - recordedUuids.size()))
            .forEach(uuid -> recordedUuids.add(normalizeUuid(uuid.group())));
      }
      runLength = (runLength + 1) & mask;
    }
  }

  /**
   * The lower-case copy of a key would keep a credential that only its original spelling matches.
   */
  private Stream<Access> removeFoldedCopies(List<Access> accesses) {
    Set<String> copies = new HashSet<>();
    for (Access access : accesses) {
      String key = access.resource().key();
      if (!scrubText(key).equals(key) && !SqlValue.foldText(key).equals(key)) {
        copies.add(SqlValue.foldText(key));
      }
    }
    return accesses.stream().filter(access -> !copies.contains(access.resource().key()));
  }

  private Bytes scrubBytes(Bytes content) {
    return Bytes.wrap(credentials.replaceOccurrences(content.unwrap()));
  }

  private String scrubText(String text) {
    byte[] original = text.getBytes(UTF_8);
    byte[] scrubbed = credentials.replaceOccurrences(scrubNestedTexts(original));
    return scrubbed == original ? text : new String(scrubbed, UTF_8);
  }

  private Access scrubAccess(Access access, boolean contentChanged) {
    Resource resource = access.resource();
    String key = scrubText(resource.key());
    return new Access(
        new Resource(
            resource.store(),
            contentChanged ? lateCodes.replaceInKey(key) : key,
            scrubText(resource.field())),
        access.type(),
        contentChanged ? scrubSummary(access.before()) : access.before(),
        contentChanged ? scrubSummary(access.after()) : access.after(),
        contentChanged ? scrubSummary(access.preImage()) : access.preImage());
  }

  /**
   * A digest of the content before scrubbing would not match the digests of later reads, and a
   * number may be the credential itself.
   */
  private ValueSummary scrubSummary(ValueSummary value) {
    String number = Long.toString(value.number());
    return value.digest() == 0
            && scrubText(number).equals(number)
            && !lateCodes.containsCode(number)
        ? value
        : ValueSummary.UNKNOWN;
  }

  /** Replaces or omits the random values from which a credential could be computed. */
  private Bytes scrubValues(Bytes encoded) {
    if (!credentials.hasIssuableCredentials()) {
      return encoded;
    }
    List<ConsumedValue> values = new ArrayList<>(ConsumedValue.decodeAll(encoded));
    int randomBitCount = 0;
    for (int index = 0; index < values.size(); index++) {
      ConsumedValue value = values.get(index);
      if (value.source() == Source.RANDOM_BITS) {
        randomBitCount += Long.SIZE - Long.numberOfLeadingZeros(value.value() | 1);
      } else if (value.source() == Source.UUID_BITS && index + 1 < values.size()) {
        HexFormat hex = HexFormat.of();
        String digits =
            scrubUuid(
                hex.toHexDigits(value.value()) + hex.toHexDigits(values.get(index + 1).value()));
        values.set(
            index,
            new ConsumedValue(
                Source.UUID_BITS,
                value.callerHash(),
                HexFormat.fromHexDigitsToLong(digits, 0, 16)));
        values.set(
            ++index,
            new ConsumedValue(
                Source.UUID_BITS,
                value.callerHash(),
                HexFormat.fromHexDigitsToLong(digits, 16, 32)));
      }
    }
    if (randomBitCount > MAX_KEPT_RANDOM_BITS) {
      values.removeIf(value -> value.source() == Source.RANDOM_BITS);
    }
    return ConsumedValue.encodeAll(values);
  }

  /** A UUID in a credential becomes that part of the token, so that replay issues the token. */
  private String scrubUuid(String digits) {
    for (Credential credential : credentials.getCredentials()) {
      int index = normalizeUuid(credential.secret()).indexOf(digits);
      if (index >= 0) {
        String token = normalizeUuid(credential.token()).substring(index, index + digits.length());
        if (UUID_TEXT.matcher(token).matches()) {
          return token;
        }
      }
    }
    return recordedUuids.contains(digits) ? digits : normalizeUuid(UUID.randomUUID().toString());
  }

  private static String normalizeUuid(String text) {
    return text.replace("-", "").toLowerCase(Locale.ROOT);
  }
}
