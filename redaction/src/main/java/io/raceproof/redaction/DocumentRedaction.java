package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.CsvFormat;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.EmbeddedDocuments;
import io.raceproof.payload.format.EmbeddedDocuments.Range;
import io.raceproof.payload.format.Envelopes;
import io.raceproof.payload.format.Format;
import io.raceproof.payload.format.NestingBudget;
import io.raceproof.payload.token.Shapes;
import io.raceproof.payload.token.Tokenizer;
import io.raceproof.redaction.EntryCredentials.Source;
import io.raceproof.redaction.NameClassifier.Name;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Redacts one value and the documents nested in it, in one pass. Its methods return the replacement
 * of a range, or null if nothing in it is replaced. Not thread-safe.
 */
class DocumentRedaction implements DocumentVisitor, Envelopes.ContentRewriter {
  /** No buffer or limit cuts a shorter document, so that is only a text with a bracket. */
  private static final int MIN_CUT_LENGTH = 512;

  private static final Pattern DOUBLE =
      Pattern.compile("\\d{1,20}\\.\\d{1,20}(?:[eE]\\+?\\d{1,2})?");
  private static final double MAX_EXACT_INTEGER = 0x1p53;

  final Tokenizer tokenizer;
  final NameClassifier names;
  final EntryCredentials credentials;
  private final boolean login;
  private final NestingBudget budget = new NestingBudget();
  private Container container = new Container(null);
  private @Nullable Queue<String> dateParts;
  private boolean malformed;
  private boolean inClaims;
  private @Nullable CleanRanges cleanContainers;
  private SecretFilter initialFilter = SecretFilter.EMPTY;
  private boolean mainContainerSeen;
  private @Nullable CleanJsonScanner scanner;

  /** An open container. Its instance is reused for its next sibling. */
  private static final class Container {
    final @Nullable Container parent;
    @Nullable Container child;
    @Nullable Name currentName;
    Sensitivity own = Sensitivity.NONE;
    Sensitivity current = Sensitivity.NONE;

    /** What an enum says about the fields with a name such as {@code value}, and about no id. */
    Sensitivity valueLabel = Sensitivity.NONE;

    Container(@Nullable Container parent) {
      this.parent = parent;
    }
  }

  DocumentRedaction(
      Tokenizer tokenizer, NameClassifier names, EntryCredentials credentials, boolean login) {
    this.tokenizer = tokenizer;
    this.names = names;
    this.credentials = credentials;
    this.login = login;
  }

  /** Skips the JSON containers in {@code containers}, and adds to them. */
  void setCleanContainers(CleanRanges containers) {
    // A configured name may span a container's name and its fields.
    cleanContainers = names.hasConfiguredNames() ? null : containers;
    initialFilter = credentials.getFilter();
  }

  /** Redacts a value of any format, whose name has {@code sensitivity}. */
  byte @Nullable [] redactRange(Sensitivity sensitivity, byte[] text, int start, int end) {
    byte[] message =
        sensitivity.coversValue(text, start, end)
            ? null
            : Envelopes.rewriteEncodedMessage(text, start, end, this);
    if (message != null) {
      byte[] token = credentials.findToken(text, start, end);
      return token == null ? message : token;
    }
    if (sensitivity.compareTo(Sensitivity.LINK) < 0
        && InertValues.isInert(text, start, end)
        && !credentials.mayOccurIn(text, start, end)) {
      return null;
    }
    Format format = Format.detectFormat(text, start, end);
    CsvFormat table =
        format == null || text[start] == '"' ? CsvFormat.parseHeader(text, start, end) : null;
    if (table != null
        && !sensitivity.isSensitive()
        && table.columnNames().stream().anyMatch(name -> names.classifyName(name).isSensitive())) {
      return redactTable(table, text, start, end);
    }
    // A password may look like a form.
    if (format == null || (format == Format.FORM && sensitivity.isSensitive())) {
      byte[] framed =
          sensitivity.isSensitive()
              ? null
              : Envelopes.rewriteFramed(text, start, end, this::redactLabeled);
      return framed != null ? framed : redactLines(sensitivity, text, start, end);
    } else if (!budget.enterDocument(format, end - start)) {
      return omitContent();
    }
    Container outer = container;
    boolean outerMalformed = malformed;
    enterContainer(sensitivity);
    malformed = false;
    byte[] redacted = format.visitDocument(text, start, end, this);
    container = outer;
    if (malformed
        && (format.isCompressed()
            || (format == Format.JAVA_SERIALIZATION && hasSensitiveWord(text, start, end)))) {
      redacted = omitContent();
    } else if ((malformed || (format == Format.PROTOBUF && redacted == null))
        && sensitivity.coversValue(text, start, end)) {
      redacted = redactScalar(sensitivity, text, start, end);
    }
    malformed = outerMalformed;
    budget.exitDocument();
    return redacted;
  }

  /** What cannot be inspected is not recorded, and may name the entry's other values. */
  private byte[] omitContent() {
    credentials.markUnread(UnreadContent.PART);
    return new byte[0];
  }

  /** A serialization stream lists its field names apart from the values. */
  private boolean hasSensitiveWord(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      int wordEnd = Ascii.skipAlphanumeric(text, index, end, "_");
      // The type code or the tag of what follows a name may be a letter.
      if (wordEnd - index > 2
          && (names.classifyName(text, index, wordEnd).sensitivity.isSensitive()
              || names.classifyName(text, index, wordEnd - 1).sensitivity.isSensitive())) {
        return true;
      }
      index = wordEnd;
    }
    return false;
  }

  /** Redacts plain text, in which lines may start documents. */
  private byte @Nullable [] redactLines(Sensitivity sensitivity, byte[] text, int start, int end) {
    List<Range> documents =
        sensitivity.isSensitive() ? List.of() : EmbeddedDocuments.listRanges(text, start, end);
    if (documents.isEmpty()) {
      return redactScalar(sensitivity, text, start, end);
    }
    Edits edits = new Edits(text, start, end);
    int index = start;
    for (Range document : documents) {
      int textEnd = document.start();
      edits.replaceRange(index, textEnd, redactScalar(Sensitivity.NONE, text, index, textEnd));
      edits.replaceRange(
          document.start(),
          document.end(),
          redactLabeled(text, index, document.lineStart(), document.start(), document.end()));
      index = document.end();
    }
    edits.replaceRange(index, end, redactScalar(Sensitivity.NONE, text, index, end));
    return edits.buildResult();
  }

  private byte @Nullable [] redactTable(CsvFormat table, byte[] text, int start, int end) {
    if (!budget.enterDocument(Format.FORM, end - start)) {
      return omitContent();
    }
    Edits edits = new Edits(text, start, end);
    // The first line may be data too.
    edits.replaceRange(
        start, table.headerEnd(), redactScalar(Sensitivity.NONE, text, start, table.headerEnd()));
    edits.replaceRange(table.headerEnd(), end, table.visitRows(text, end, this));
    budget.exitDocument();
    return edits.buildResult();
  }

  /** As {@link #redactRange}, for a part of a plain text, which counts as one level of nesting. */
  byte @Nullable [] redactEmbedded(Sensitivity sensitivity, byte[] text, int start, int end) {
    if (!budget.enterDocument(Format.FORM, end - start)) {
      return tokenizer.createToken(text, start, end);
    }
    byte[] redacted = redactRange(sensitivity, text, start, end);
    budget.exitDocument();
    return redacted;
  }

  /** Redacts {@code text[start, end)} under the last word of {@code text[labelStart, labelEnd)}. */
  private byte @Nullable [] redactLabeled(
      byte[] text, int labelStart, int labelEnd, int start, int end) {
    int nameEnd = labelEnd;
    while (nameEnd > labelStart && !Ascii.isAlphanumeric(text[nameEnd - 1])) {
      nameEnd--;
    }
    int nameStart = NamedValue.findNameStart(text, labelStart, nameEnd);
    Sensitivity label =
        nameStart == nameEnd
            ? Sensitivity.NONE
            : names.classifyName(text, nameStart, nameEnd).sensitivity;
    return redactEmbedded(label.isSensitive() ? label : Sensitivity.NONE, text, start, end);
  }

  @Override
  public byte @Nullable [] rewriteContent(byte[] text, int start, int end) {
    return redactEmbedded(Sensitivity.NONE, text, start, end);
  }

  /** Redacts a JWT's claims, in which even a short token is a secret. */
  byte @Nullable [] redactClaims(byte[] claims) {
    boolean outerInClaims = inClaims;
    inClaims = true;
    byte[] redacted = redactEmbedded(Sensitivity.NONE, claims, 0, claims.length);
    inClaims = outerInClaims;
    return redacted;
  }

  /** Whether the current value is a field or element, rather than a key or a whole body. */
  boolean isInsideDocument() {
    return container.parent != null;
  }

  private byte @Nullable [] redactScalar(Sensitivity named, byte[] text, int start, int end) {
    Sensitivity sensitivity = named == Sensitivity.SESSION && login ? Sensitivity.TOKEN : named;
    sensitivity = named == Sensitivity.TOKEN && inClaims ? Sensitivity.CODE : sensitivity;
    if (sensitivity.coversValue(text, start, end)) {
      byte[] token = new TextRedaction(this, text, start, end).replaceAll();
      boolean issuable =
          end - start >= Sensitivity.MIN_TOKEN_LENGTH
              && switch (sensitivity) {
                case LINK, SESSION, TOKEN, RELATED, SECRET -> true;
                default -> false;
              };
      credentials.addValue(text, start, end, token, issuable ? Source.FIELD : Source.DATA);
      // An earlier event holds the value in this form, with only a part of it replaced.
      byte[] partial = Envelopes.rewriteEncodedMessage(text, start, end, this);
      if (partial != null && partial.length == token.length) {
        credentials.addValue(partial, 0, partial.length, token, Source.DATA);
      }
      return token;
    }
    byte[] token =
        sensitivity == Sensitivity.MEASURE ? null : credentials.findToken(text, start, end);
    boolean shortMeasure =
        sensitivity == Sensitivity.MEASURE && end - start < EntryCredentials.MIN_UNIQUE_LENGTH;
    return token != null || (shortMeasure && InertValues.isInert(text, start, end))
        ? token
        : new TextRedaction(this, text, start, end).replaceRecognized();
  }

  @Override
  public void beginFields() {
    enterContainer(container.current);
  }

  @Override
  public void beginElements() {
    Name name = container.currentName;
    enterContainer(container.current);
    container.currentName = name;
  }

  private void enterContainer(Sensitivity sensitivity) {
    if (container.child == null) {
      container.child = new Container(container);
    }
    container = container.child;
    container.own = sensitivity;
    container.current = sensitivity;
    container.currentName = null;
    container.valueLabel = Sensitivity.NONE;
  }

  @Override
  public int skipContainer(byte[] text, int start, int end) {
    int length = container.current == Sensitivity.NONE ? matchCleanContainer(text, start, end) : 0;
    if (length > 0) {
      container.current = container.own;
    }
    return length;
  }

  @Override
  public int skipChildren(byte[] text, int start, int end, boolean named) {
    Name name =
        named && container.parent != null ? container.parent.currentName : container.currentName;
    boolean neutral =
        container.own.compareTo(Sensitivity.MEASURE) <= 0
            && container.current.compareTo(Sensitivity.MEASURE) <= 0
            && !(name != null && name.partlyConfigured && names.hasConfiguredNames());
    if (!neutral) {
      return start;
    } else if (scanner == null || !scanner.isScanning(text, end)) {
      scanner = new CleanJsonScanner(this, text, end);
    }
    return scanner.skipChildren(start, named);
  }

  @Override
  public void markPrematureEnd(int length) {
    if (length >= MIN_CUT_LENGTH && budget.isInOutermostDocument()) {
      credentials.markUnread(UnreadContent.PART);
    }
  }

  @Override
  public void markUnchangedContainer(byte[] text, int start, int end) {
    if (container.own == Sensitivity.NONE) {
      addCleanContainer(text, start, end);
    }
  }

  /**
   * Returns the length of the container at {@code start} if the entry has found it clean under a
   * name that says nothing, or 0.
   */
  int matchCleanContainer(byte[] text, int start, int end) {
    int length =
        cleanContainers != null && budget.isInOutermostDocument()
            ? cleanContainers.matchRange(text, start, end, 1, credentials.getFilter())
            : 0;
    mainContainerSeen |= length > text.length / 2;
    return length;
  }

  /** Only the first container of a document is kept, which is the innermost large one. */
  void addCleanContainer(byte[] text, int start, int end) {
    if (cleanContainers != null && budget.isInOutermostDocument() && !mainContainerSeen) {
      mainContainerSeen = true;
      cleanContainers.addRange(text, start, end, initialFilter);
    }
  }

  /** Whether a document or an encoding was unwrapped, in which secrets have other bytes. */
  boolean hasDecoded() {
    return budget.isUsed();
  }

  @Override
  public void endContainer() {
    container = container.parent == null ? container : container.parent;
    container.current = container.own;
  }

  @Override
  public byte @Nullable [] visitName(byte[] text, int start, int end) {
    Name name = names.classifyName(text, start, end);
    container.currentName = name;
    container.current = resolveSensitivity(name);
    if (name.plain) {
      return null;
    }
    byte[] redacted = new TextRedaction(this, text, start, end).replaceRecognized();
    return redacted != null || end - start < Sensitivity.MIN_TOKEN_LENGTH
        ? redacted
        : redactTokenKeys(text, start, end);
  }

  /** Handles a map whose keys are tokens: {@code {"sessions": {X: 7}}} or {@code "sessions.X"}. */
  private byte @Nullable [] redactTokenKeys(byte[] text, int start, int end) {
    Edits edits = new Edits(text, start, end);
    Sensitivity parent = container.own;
    for (int index = start; index < end; ) {
      int segmentEnd = Ascii.findText(text, index, end, ".");
      if ((parent == Sensitivity.SESSION
              || parent == Sensitivity.TOKEN
              || parent == Sensitivity.SECRET)
          && Shapes.countDigits(text, index, segmentEnd) > 0) {
        edits.replaceRange(
            index, segmentEnd, redactScalar(Sensitivity.LINK, text, index, segmentEnd));
      }
      parent = segmentEnd == end ? parent : names.classifyName(text, index, segmentEnd).sensitivity;
      index = segmentEnd + 1;
    }
    return edits.buildResult();
  }

  private Sensitivity resolveSensitivity(Name name) {
    Sensitivity inherited = container.own;
    if (inherited == Sensitivity.CONFIGURED || name.sensitivity == Sensitivity.INHERITED) {
      return container.valueLabel.compareTo(inherited) > 0 ? container.valueLabel : inherited;
    } else if (names.hasConfiguredNames()
        && container.parent != null
        && container.parent.currentName != null
        && names.isConfiguredPath(container.parent.currentName, name)) {
      return Sensitivity.CONFIGURED;
    }
    return inherited == Sensitivity.SECRET && name.sensitivity == Sensitivity.NONE
        ? Sensitivity.RELATED
        : name.sensitivity;
  }

  @Override
  public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
    Sensitivity sensitivity = container.current;
    container.current = container.own;
    if (type == ValueType.STRING) {
      if (sensitivity == Sensitivity.LABEL || sensitivity == Sensitivity.TYPE_LABEL) {
        applyLabel(sensitivity, text, start, end);
      }
      return redactRange(sensitivity, text, start, end);
    } else if (type == ValueType.NUMBER) {
      if (sensitivity == Sensitivity.PERSONAL) {
        if (dateParts == null || dateParts.isEmpty()) {
          dateParts = new ArrayDeque<>(JsonDates.redactArray(tokenizer, text, start));
        }
        if (!dateParts.isEmpty()) {
          return dateParts.remove().getBytes(ISO_8859_1);
        }
      }
      byte[] datePart =
          container.own == Sensitivity.PERSONAL
              ? JsonDates.redactObjectPart(tokenizer, text, start)
              : null;
      if (datePart != null) {
        return datePart;
      }
      return sensitivity.isSensitive() || end - start >= EntryCredentials.MIN_UNIQUE_LENGTH
          ? redactNumber(sensitivity, text, start, end)
          : null;
    } else if (type == ValueType.UNPARSED) {
      malformed = true;
      return redactLines(sensitivity, text, start, end);
    }
    return null;
  }

  @Override
  public void announceConstant(String name, String constant) {
    Sensitivity label = names.classifyName(name);
    // A field such as credential_type is otherwise a measure.
    if (label == Sensitivity.LABEL
        || label == Sensitivity.TYPE_LABEL
        || name.endsWith("_type")
        || name.endsWith("_kind")) {
      Sensitivity labeled = names.classifyName(constant);
      if (labeled.isSensitiveUnder(Sensitivity.TYPE_LABEL)
          && labeled.compareTo(container.valueLabel) > 0) {
        container.valueLabel = labeled;
      }
    }
  }

  /** Handles {@code {"name": "pin", "value": 1234}} and {@code <field name="pin">}. */
  private void applyLabel(Sensitivity label, byte[] text, int start, int end) {
    if (container.own == Sensitivity.CONFIGURED || Ascii.findText(text, start, end, " ") < end) {
      return;
    }
    Sensitivity labeled = names.classifyName(text, start, end).sensitivity;
    if (labeled == Sensitivity.SECRET
        || (labeled.isSensitiveUnder(label) && !container.own.isSensitive())) {
      container.own = labeled;
    }
  }

  /** Returns the digits of a whole number that is written as a double, as {@code 4821.0} is. */
  private static byte @Nullable [] findInteger(byte[] text, int start, int end) {
    String number = new String(text, start, end - start, ISO_8859_1);
    if (!DOUBLE.matcher(number).matches()) {
      return null;
    }
    double value = Double.parseDouble(number);
    return value == Math.rint(value) && value < MAX_EXACT_INTEGER
        ? Long.toString((long) value).getBytes(ISO_8859_1)
        : null;
  }

  /** An exponent stays, so that the token is a number too. */
  private byte @Nullable [] redactNumber(Sensitivity sensitivity, byte[] text, int start, int end) {
    int mantissaEnd = Ascii.findAny(text, start, end, "eE");
    byte[] integer =
        sensitivity.isSensitive() || mantissaEnd < end ? findInteger(text, start, end) : null;
    byte[] token = integer == null ? null : redactScalar(sensitivity, integer, 0, integer.length);
    if (token != null) {
      return Double.toString(Double.parseDouble(new String(token, ISO_8859_1)))
          .getBytes(ISO_8859_1);
    }
    Edits edits = new Edits(text, start, end);
    edits.replaceRange(start, mantissaEnd, redactScalar(sensitivity, text, start, mantissaEnd));
    return edits.buildResult();
  }
}
