package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.PackedBytes;
import io.raceproof.payload.format.PercentEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a name by its words, whatever their case and separators. The last meaningful word
 * decides: {@code user[newPassword2]} is a secret, and {@code password_attempts} is a count.
 * Thread-safe.
 */
final class NameClassifier {
  static final int MAX_NAME_LENGTH = 96;
  private static final int MAX_TERM_WORD_COUNT = 4;
  private static final int CACHE_BITS = 11;
  private static final Map<String, Sensitivity> TERMS = new HashMap<>();

  /** Terms that also end names without word boundaries, such as {@code newpassword}. */
  private static final List<String> SUFFIX_TERMS =
      List.of("password", "passwd", "pwd", "secret", "token", "apikey", "cvv", "cvc", "ssn");

  private static final Set<String> TYPE_LABELS = Set.of("type", "kind", "path");

  /** The identifier in MongoDB's path {@code tokens.$[t]}, which says nothing about the value. */
  private static final Pattern ARRAY_FILTER = Pattern.compile("\\$\\[\\w++]");

  /** MongoDB's operators and type tags, which stand between a field's name and its values. */
  private static final Set<String> TRANSPARENT_NAMES =
      Set.of(
          ("$eq $ne $gt $gte $lt $lte $in $nin $all $not $elemMatch $regex $literal $set $setOnInsert"
                  + " $inc $min $max $push $addToSet $each $pull $pullAll $oid $uuid $legacyUuid $date"
                  + " $numberLong $numberDecimal $binary $pattern $bson")
              .split(" ", -1));

  static {
    addTerms(
        Sensitivity.SECRET,
        "password passwd pwd pw pword passphrase passcode passwort kennwort contrasena senha"
            + " motdepasse secret secretkey privatekey apikey accesskey signingkey encryptionkey"
            + " masterkey accesstoken refreshtoken idtoken securityanswer secretanswer mnemonic"
            + " seedphrase recoveryphrase passwordhint passwordhash");
    addTerms(
        Sensitivity.CODE,
        "pin mpin pincode otp totp hotp"
            + " otpcode mfa mfacode facode twofactor onetimecode verificationcode verifycode smscode"
            + " recoverycode backupcode resetcode accesscode");
    addTerms(
        Sensitivity.TOKEN,
        "token bearer jwt credential authkey sessionkey licensekey hmackey"
            + " subscriptionkey cookie");
    addTerms(Sensitivity.CARD_CODE, "cvv cvc cvn csc ccv securitycode cardverification");
    addTerms(Sensitivity.RELATED, "pass pins otps");
    addTerms(Sensitivity.NONE, "skipass seasonpass daypass boardingpass buspass battlepass");
    addTerms(Sensitivity.SESSION, "session sessionid sid jsessionid");
    addTerms(
        Sensitivity.LINK,
        "authorization reset recover recovery verify verification confirmemail verifyemail activate activation"
            + " invite invitation unsubscribe magic magiclink share hook webhook login auth download"
            + " signature sig");
    addTerms(Sensitivity.CARD, "card creditcard cardnumber cardno pan cc ccnum ccnumber");
    addTerms(
        Sensitivity.IDENTIFIER,
        "phone phonenumber telephone tel mobile cellphone cell msisdn fax whatsapp ssn sin nin nino"
            + " socialsecurity socialinsurance nationalinsurance nationalid personalid citizenid"
            + " governmentid taxid taxpayerid taxnumber tin itin idcard idnumber identitynumber"
            + " identitycard passport passportid driverlicense driverslicense drivinglicence iban"
            + " aadhaar cpf dni bsn pesel personnummer accountnumber accountno");
    addTerms(
        Sensitivity.PERSONAL,
        "firstname lastname fullname givenname familyname middlename maidenname surname realname"
            + " legalname cardholder cardholdername holdername nameoncard street streetaddress"
            + " addressline homeaddress postaladdress mailingaddress billingaddress"
            + " shippingaddress deliveryaddress dob dateofbirth birthdate birthday");
    addTerms(Sensitivity.ADDRESS, "address addresses addr");
    addTerms(Sensitivity.LABEL, "name key field");
    addTerms(
        Sensitivity.INHERITED,
        "value val text string str data content bytes raw plain plaintext clear hash hashed digest"
            + " encrypted enc encoded hex b base new old current previous confirm confirmation"
            + " repeat again number num no nr code digits list item entry header param input home"
            + " work primary secondary line e");
    // These tokens grant no access, and replay needs their order and values.
    addTerms(
        Sensitivity.MEASURE,
        "idempotencytoken fencingtoken fencetoken locktoken csrftoken xsrftoken id uuid ref sku"
            + " count counter total sum amount balance price cost cents quantity qty stock points"
            + " credit limit quota remaining left used attempt tries retries failure length size"
            + " index version revision sequence seq at on time timestamp date expiry expires"
            + " expiration until ttl age seconds millis ms days status state type kind mode method"
            + " policy algorithm strength enabled required verified valid changed sent lock owner");
  }

  private final Set<String> configuredTerms = new HashSet<>();

  /** Direct-mapped. Threads share its immutable entries without synchronization. */
  private final @Nullable Name[] cache = new Name[1 << CACHE_BITS];

  /** As {@link #cache}, for the names of headers and columns, which recur as equal strings. */
  private final @Nullable ClassifiedString[] stringCache = new ClassifiedString[256];

  private final Name startName = new Name(new byte[0], Sensitivity.NONE, false, false);

  private record ClassifiedString(String name, Sensitivity sensitivity) {}

  /** A classified name. One that is not {@code plain} may itself be data, as a map's key is. */
  static final class Name {
    private static final Name OVERSIZED = new Name(new byte[0], Sensitivity.NONE, false, true);

    private final byte[] text;
    private final long head;
    private final long tail;
    final Sensitivity sensitivity;
    final boolean plain;

    /** Whether a configured name may span this name and its parent's or its child's. */
    final boolean partlyConfigured;

    /** Whether neither the name nor, by the name alone, its value is ever replaced. */
    final boolean neutral;

    /** Whether its value may name its siblings. */
    final boolean label;

    /** The length of the name in quotes and with a colon. */
    final int memberPrefixLength;

    /** The first 24 bytes of that prefix, and their masks. */
    private final long firstWord;

    private final long secondWord;
    private final long thirdWord;
    private final long firstMask;
    private final long secondMask;
    private final long thirdMask;

    /**
     * The slot of the name that last followed this one. It is only a hint, so races are harmless.
     */
    private int successorSlot;

    private Name(byte[] text, Sensitivity sensitivity, boolean plain, boolean partlyConfigured) {
      this.partlyConfigured = partlyConfigured;
      neutral = plain && !partlyConfigured && sensitivity.compareTo(Sensitivity.LINK) < 0;
      label = sensitivity == Sensitivity.LABEL || sensitivity == Sensitivity.TYPE_LABEL;
      this.text = text;
      head = PackedBytes.packPrefix(text, 0, text.length);
      tail = packTail(text, 0, text.length);
      this.sensitivity = sensitivity;
      this.plain = plain;
      byte[] prefix = ('"' + new String(text, ISO_8859_1) + "\":").getBytes(ISO_8859_1);
      memberPrefixLength = prefix.length;
      byte[] mask = new byte[prefix.length];
      Arrays.fill(mask, (byte) -1);
      firstWord = PackedBytes.readWord(prefix, 0);
      secondWord = PackedBytes.readWord(prefix, Long.BYTES);
      thirdWord = PackedBytes.readWord(prefix, 2 * Long.BYTES);
      // No masked word equals a word with more bits, so a longer prefix never matches.
      firstMask = prefix.length > 3 * Long.BYTES ? 0 : PackedBytes.readWord(mask, 0);
      secondMask = PackedBytes.readWord(mask, Long.BYTES);
      thirdMask = PackedBytes.readWord(mask, 2 * Long.BYTES);
    }

    /** Whether a JSON member with this name, and no space before its colon, is at {@code start}. */
    boolean startsMember(byte[] json, int start, int end) {
      return (PackedBytes.readWord(json, start) & firstMask) == firstWord
          && (PackedBytes.readWord(json, start + Long.BYTES) & secondMask) == secondWord
          && (thirdMask == 0
              || (PackedBytes.readWord(json, start + 2 * Long.BYTES) & thirdMask) == thirdWord)
          && start + memberPrefixLength <= end;
    }
  }

  NameClassifier(List<String> configuredNames) {
    for (String name : configuredNames) {
      String term = String.join("", splitWords(name));
      if (term.length() < 2) {
        throw new IllegalArgumentException("a redacted field name needs 2 letters: '" + name + "'");
      }
      configuredTerms.add(term);
    }
  }

  private static void addTerms(Sensitivity sensitivity, String terms) {
    for (String term : terms.split(" ", -1)) {
      TERMS.put(term, sensitivity);
    }
  }

  boolean hasConfiguredNames() {
    return !configuredTerms.isEmpty();
  }

  Sensitivity classifyName(String name) {
    if (isNumber(name)) {
      // It has no words, and the ids in keys would displace the names.
      return Sensitivity.INHERITED;
    }
    int slot = name.hashCode() & (stringCache.length - 1);
    ClassifiedString cached = stringCache[slot];
    if (cached == null || !cached.name.equals(name)) {
      byte[] text = name.getBytes(UTF_8);
      cached = new ClassifiedString(name, classifyName(text, 0, text.length).sensitivity);
      stringCache[slot] = text.length <= MAX_NAME_LENGTH ? cached : null;
    }
    return cached.sensitivity;
  }

  private static boolean isNumber(String name) {
    int index = 0;
    while (index < name.length() && Ascii.isDigit(name.charAt(index))) {
      index++;
    }
    return index == name.length() && index <= MAX_NAME_LENGTH;
  }

  Name classifyName(byte[] text, int start, int end) {
    int length = end - start;
    if (length > MAX_NAME_LENGTH) {
      return classifyOversized(text, end);
    }
    long head = PackedBytes.packPrefix(text, start, end);
    long tail = packTail(text, start, end);
    int slot = findSlot(head, tail);
    Name name = cache[slot];
    if (name == null
        || name.head != head
        || name.tail != tail
        || name.text.length != length
        || (length > 2 * Long.BYTES && !Arrays.equals(name.text, 0, length, text, start, end))) {
      name = createName(Arrays.copyOfRange(text, start, end));
      cache[slot] = name;
    }
    return name;
  }

  private static int findSlot(long head, long tail) {
    return (int) (((head + 31 * tail) * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - CACHE_BITS));
  }

  /** Returns the predecessor of the first name that a scanner reads. */
  Name getStartName() {
    return startName;
  }

  /** Returns the name that has probably followed {@code name} most recently. */
  @Nullable Name predictSuccessor(Name name) {
    return cache[name.successorSlot];
  }

  /** As {@link #classifyName}, for the name that follows {@code predecessor}. */
  Name classifySuccessor(Name predecessor, byte[] text, int start, int end) {
    Name name = classifyName(text, start, end);
    predecessor.successorSlot = findSlot(name.head, name.tail);
    return name;
  }

  /** A name of over {@link #MAX_NAME_LENGTH} bytes counts only if it ends in a sensitive term. */
  private Name classifyOversized(byte[] text, int end) {
    int start = end - MAX_NAME_LENGTH;
    // The letters of an encoded value, which has no separators, can spell a term by chance.
    if (Ascii.findAny(text, start, end, ".:[") == end) {
      return Name.OVERSIZED;
    }
    Sensitivity sensitivity = classifyName(text, start, end).sensitivity;
    return sensitivity.isSensitive() && sensitivity != Sensitivity.RELATED
        ? new Name(new byte[0], sensitivity, false, true)
        : Name.OVERSIZED;
  }

  private static long packTail(byte[] text, int start, int end) {
    return end - start > Long.BYTES ? PackedBytes.packPrefix(text, end - Long.BYTES, end) : 0;
  }

  /** Whether a configured name spans {@code parent} and its field {@code child}. */
  boolean isConfiguredPath(Name parent, Name child) {
    byte[] path = Arrays.copyOf(parent.text, parent.text.length + 1 + child.text.length);
    System.arraycopy(child.text, 0, path, parent.text.length + 1, child.text.length);
    return classifyName(path, 0, path.length).sensitivity == Sensitivity.CONFIGURED;
  }

  private Name createName(byte[] text) {
    if (text.length > 0
        && text[0] == '$'
        && TRANSPARENT_NAMES.contains(new String(text, ISO_8859_1))) {
      return new Name(text, Sensitivity.INHERITED, true, false);
    }
    boolean plain = true;
    int runLength = 0;
    for (byte character : text) {
      runLength = Ascii.isLetter(character) ? runLength + 1 : 0;
      plain &= runLength > 0 ? runLength < Sensitivity.MIN_TOKEN_LENGTH : character == '_';
    }
    String decoded = new String(PercentEncoding.decodeText(text, 0, text.length, false), UTF_8);
    List<String> words =
        splitWords(decoded.contains("$[") ? ARRAY_FILTER.matcher(decoded).replaceAll("") : decoded);
    // An oversized path is cut inside a word.
    boolean partlyConfigured =
        hasConfiguredNames() && (text.length >= MAX_NAME_LENGTH / 2 || hasConfiguredPart(words));
    return new Name(text, classifyWords(words), plain, partlyConfigured);
  }

  private boolean hasConfiguredPart(List<String> words) {
    return configuredTerms.stream().anyMatch(term -> words.stream().anyMatch(term::contains));
  }

  private Sensitivity classifyWords(List<String> words) {
    for (int end = words.size(); end > 0 && hasConfiguredNames(); end--) {
      for (int start = 0; start < end; start++) {
        if (configuredTerms.contains(String.join("", words.subList(start, end)))
            && (end == words.size() || findTerm(words, words.size()) != Sensitivity.MEASURE)) {
          return Sensitivity.CONFIGURED;
        }
      }
    }
    if (words.size() == 1 && TYPE_LABELS.contains(words.get(0))) {
      return Sensitivity.TYPE_LABEL;
    }
    int end = words.size();
    Sensitivity head = Sensitivity.INHERITED;
    for (; end > 0 && head == Sensitivity.INHERITED; end--) {
      head = findTerm(words, end);
    }
    if (head == Sensitivity.LABEL && words.size() > 1) {
      head = Sensitivity.NONE;
    }
    for (; end > 0 && (head == Sensitivity.NONE || head == Sensitivity.LINK); end--) {
      Sensitivity modifier = findTerm(words, end);
      if (modifier == Sensitivity.SECRET || modifier == Sensitivity.CODE) {
        return Sensitivity.RELATED;
      }
    }
    return head;
  }

  /** Looks up the longest term, in the singular or plural, that ends before {@code words[end]}. */
  private static Sensitivity findTerm(List<String> words, int end) {
    for (int start = Math.max(0, end - MAX_TERM_WORD_COUNT); start < end; start++) {
      String term = String.join("", words.subList(start, end));
      Sensitivity sensitivity = TERMS.get(term);
      if (sensitivity == null && term.endsWith("s")) {
        sensitivity = TERMS.get(term.substring(0, term.length() - 1));
      }
      if (sensitivity != null) {
        return sensitivity;
      }
    }
    for (String suffix : SUFFIX_TERMS) {
      if (words.get(end - 1).endsWith(suffix)) {
        return TERMS.getOrDefault(suffix, Sensitivity.NONE);
      }
    }
    return Sensitivity.NONE;
  }

  /** Splits at everything but letters, and at the case changes of {@code userAPIKey}. */
  private static List<String> splitWords(String name) {
    List<String> words = new ArrayList<>();
    int start = 0;
    for (int index = 0; index <= name.length(); index++) {
      boolean letter = index < name.length() && Character.isLetter(name.charAt(index));
      if (!letter || (index > start && startsWord(name, index))) {
        if (index > start) {
          words.add(name.substring(start, index).toLowerCase(Locale.ROOT));
        }
        start = letter ? index : index + 1;
      }
    }
    return words;
  }

  private static boolean startsWord(String name, int index) {
    return Character.isUpperCase(name.charAt(index))
        && (!Character.isUpperCase(name.charAt(index - 1))
            || (index + 1 < name.length() && Character.isLowerCase(name.charAt(index + 1))));
  }
}
