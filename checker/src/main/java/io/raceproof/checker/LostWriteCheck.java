package io.raceproof.checker;

import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoredValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verifies that an acknowledged write is replaced by one that had not seen it or is not applied,
 * and that it held the client's own data, is declared {@code business}, or decides another request
 * and is no approximate counter.
 */
record LostWriteCheck(Runs runs, Certificate.Claim claim) {
  private static final Pattern WORD = Pattern.compile("\\d+\\.\\d+|[\\p{L}\\p{N}]+");

  Optional<String> findFailure() {
    List<Integer> losers =
        IntStream.range(0, getSuspect().steps().size())
            .filter(index -> isReplacedUnseen(index) || isIgnoredFailure(index))
            .mapToObj(index -> getSuspect().steps().get(index).actorIndex())
            .toList();
    List<Integer> acknowledged =
        losers.stream().filter(actor -> !Runs.hasFailedRequest(getSuspect(), actor)).toList();
    return ClaimCheck.require(!losers.isEmpty(), "no write is replaced by one that had not seen it")
        .or(() -> ClaimCheck.require(!acknowledged.isEmpty(), "the replaced write was refused"))
        .or(
            () ->
                ClaimCheck.require(
                    runs.listFullReferences().stream()
                        .noneMatch(serial -> replacesSubjectToo(serial, acknowledged)),
                    "a serial order replaces the subject too"))
        .or(
            () ->
                ClaimCheck.require(
                    isBusinessData()
                        || (decidesProbe() && acknowledged.stream().anyMatch(this::isExact))
                        || acknowledged.stream().anyMatch(this::holdsOwnData),
                    "the cell holds no data of the client's, decides nothing that needs an exact value and is not business data"));
  }

  /**
   * Whether {@code serial} differs only in other cells of the subject's key that all {@code losers}
   * change.
   */
  private boolean replacesSubjectToo(Run serial, List<Integer> losers) {
    List<Certificate.Difference> differing =
        runs.certificate().differences().stream()
            .filter(
                each ->
                    each.kind() != Certificate.Difference.Kind.RESPONSE
                        && !haveSameContents(each, serial, getSuspect()))
            .toList();
    return !differing.isEmpty()
        && !differing.contains(claim.subject())
        && differing.stream()
            .allMatch(
                other ->
                    other.name().equals(claim.subject().name())
                        && losers.stream()
                            .allMatch(
                                actor ->
                                    runs.findSoloRun(actor)
                                        .filter(
                                            solo ->
                                                !haveSameContents(other, solo, runs.getSeedRun()))
                                        .isPresent()));
  }

  private boolean haveSameContents(Certificate.Difference cell, Run first, Run second) {
    return runs.streamContents(cell, first)
        .toList()
        .equals(runs.streamContents(cell, second).toList());
  }

  private boolean isReplacedUnseen(int writeIndex) {
    List<RunStep> steps = getSuspect().steps();
    RunStep write = steps.get(writeIndex);
    return Steps.hasAccess(write.event(), AccessType::isWrite, claim.subject())
        && IntStream.range(writeIndex + 1, steps.size())
            .filter(index -> steps.get(index).actorIndex() != write.actorIndex())
            .anyMatch(
                index ->
                    Steps.streamResources(write.event(), AccessType::isWrite)
                        .filter(resource -> Steps.isNamed(resource, claim.subject()))
                        .filter(
                            resource ->
                                Steps.hasAccess(
                                    steps.get(index).event(), Steps::isReplacement, resource))
                        .anyMatch(
                            resource ->
                                steps.subList(writeIndex, index).stream()
                                    .filter(
                                        read -> read.actorIndex() == steps.get(index).actorIndex())
                                    .noneMatch(
                                        read ->
                                            Steps.hasAccess(
                                                read.event(), AccessType.READ::equals, resource))));
  }

  /**
   * Whether a conditional write fails because of another actor's write, and its actor neither
   * repeats it nor answers with another status than alone.
   */
  private boolean isIgnoredFailure(int index) {
    List<RunStep> steps = getSuspect().steps();
    int actor = steps.get(index).actorIndex();
    Predicate<Event> writesKey =
        event -> Steps.hasAccess(event, AccessType::isWrite, claim.subject());
    return Steps.hasAccess(
            steps.get(index).event(), AccessType.FAILED_CLAIM::equals, claim.subject())
        && steps.subList(0, index).stream().map(RunStep::event).anyMatch(writesKey)
        && Runs.streamEvents(getSuspect(), actor).noneMatch(writesKey)
        && runs.findSoloRun(actor)
            .filter(solo -> listStatuses(solo, actor).equals(listStatuses(getSuspect(), actor)))
            .isPresent();
  }

  private static List<Integer> listStatuses(Run run, int actor) {
    return Runs.streamRoots(run, actor).flatMap(root -> Steps.findStatus(root).stream()).toList();
  }

  private boolean isBusinessData() {
    return runs.certificate()
        .declarations()
        .isDeclared(claim.subject().name(), ResourceDeclaration.Kind.BUSINESS);
  }

  private boolean decidesProbe() {
    List<Run> probes = claim.probeRuns();
    return probes.size() == 2
        && Runs.countTemporaryRefusals(probes.get(0).streamEvents())
            == Runs.countTemporaryRefusals(probes.get(1).streamEvents())
        && (runs.haveDifferentOutputs(probes.get(0), probes.get(1))
            || !Runs.collectActions(probes.get(0).streamEvents())
                .equals(Runs.collectActions(probes.get(1).streamEvents())));
  }

  /**
   * Whether the cell holds a value that {@code actor} chooses, or a count that does not expire and
   * decides a declared effect, is a stock, or limits the actor's records.
   */
  private boolean isExact(int actor) {
    List<Run> probes = claim.probeRuns();
    return holdsChosenValue(actor)
        || (getSuspect().finalState().entries().stream()
                .noneMatch(
                    entry -> entry.expiring() && entry.key().key().equals(claim.subject().name()))
            && (runs.haveDifferentEffects(probes.get(0), probes.get(1))
                || isStock(actor, probes.get(0), probes.get(1))
                || (isLimit(probes.get(0), probes.get(1)) && keepsOwnRecord(actor))));
  }

  /**
   * Whether the probe leaves zero as it is, and takes from a large number. If {@code actor} does
   * the taking, the probe need only omit work at zero.
   */
  private boolean isStock(int actor, Run fromZero, Run fromLarge) {
    return hasSign(runs.findNumber(claim.subject(), fromZero), 0)
        && hasSign(runs.findNumber(claim.subject(), fromLarge), 1)
        && (fromLarge
                .streamEvents()
                .anyMatch(event -> Steps.hasAccess(event, AccessType::isWrite, claim.subject()))
            || (hasSign(runs.findSoloChange(claim.subject(), actor), -1)
                && !Runs.collectActions(fromZero.streamEvents())
                    .containsAll(Runs.collectActions(fromLarge.streamEvents()))));
  }

  /** Whether the probe raises the number from zero, but not to the large one. */
  private boolean isLimit(Run fromZero, Run fromLarge) {
    Optional<BigDecimal> raised = runs.findNumber(claim.subject(), fromZero);
    return hasSign(raised, 1)
        && hasSign(
            runs.findNumber(claim.subject(), fromLarge)
                .flatMap(large -> raised.map(large::subtract)),
            1);
  }

  private static boolean hasSign(Optional<BigDecimal> number, int sign) {
    return number.filter(value -> value.signum() == sign).isPresent();
  }

  /** A count ends, in a serial order, with a number that no actor stores alone. */
  private boolean holdsChosenValue(int actor) {
    Set<Optional<BigDecimal>> soloNumbers =
        runs.listActors().stream()
            .flatMap(each -> runs.findSoloRun(each).stream())
            .map(run -> runs.findNumber(claim.subject(), run))
            .collect(Collectors.toSet());
    return runs.findSoloRun(actor).stream()
                .flatMap(run -> runs.streamContents(claim.subject(), run))
                .flatMap(content -> Runs.parseNumber(content).stream())
                .count()
            != 1
        || (soloNumbers.size() > 1
            && runs.listFullReferences().stream()
                .allMatch(run -> soloNumbers.contains(runs.findNumber(claim.subject(), run))));
  }

  /** A list, a stream or an expiring key may be a log. */
  private boolean keepsOwnRecord(int actor) {
    return !collectOwnWords(actor).isEmpty()
        && runs.findSoloRun(actor).stream()
            .flatMap(solo -> solo.finalState().entries().stream())
            .filter(entry -> !Steps.isNamed(entry.key(), claim.subject()))
            .filter(
                entry -> !entry.expiring() && entry.value().shape() != StoredValue.Shape.SEQUENCE)
            .anyMatch(
                entry ->
                    !runs.certificate()
                        .seed()
                        .findValue(entry.key())
                        .equals(Optional.of(entry.value())));
  }

  private boolean holdsOwnData(int actor) {
    return holdsOwnWord(actor) || addsAmount(actor) || isReverted(actor);
  }

  /** Any request may add 1, whatever it asks for. */
  private boolean addsAmount(int actor) {
    return runs.findSoloChange(claim.subject(), actor).map(BigDecimal::abs).stream()
        .anyMatch(amount -> amount.compareTo(BigDecimal.ONE) > 0);
  }

  /** Whether {@code actor} changes the cell, and another actor only writes back what it read. */
  private boolean isReverted(int actor) {
    return changesCell(actor)
        && runs.listActors().stream().anyMatch(other -> other != actor && !changesCell(other));
  }

  private boolean changesCell(int actor) {
    List<Document> seeded = runs.streamContents(claim.subject(), runs.getSeedRun()).toList();
    return runs.findSoloRun(actor)
        .filter(run -> !runs.streamContents(claim.subject(), run).toList().equals(seeded))
        .isPresent();
  }

  /** Whether a word that only the request of {@code actor} has reaches the cell. */
  private boolean holdsOwnWord(int actor) {
    Certificate.Difference subject = claim.subject();
    Stream<String> texts =
        Stream.of(
                Stream.of(subject.name(), subject.field()),
                runs.findSoloRun(actor).stream()
                    .flatMap(run -> runs.streamContents(subject, run))
                    .flatMap(LostWriteCheck::streamTexts),
                runs.findSoloChange(subject, actor).stream().map(BigDecimal::toPlainString))
            .flatMap(part -> part);
    return texts.flatMap(LostWriteCheck::streamWords).anyMatch(collectOwnWords(actor)::contains);
  }

  private Set<String> collectOwnWords(int actor) {
    Set<String> ownWords = collectRequestWords(actor);
    runs.listActors().stream()
        .filter(other -> other != actor)
        .forEach(other -> ownWords.removeAll(collectRequestWords(other)));
    return ownWords;
  }

  private Set<String> collectRequestWords(int actor) {
    return Runs.streamRoots(getSuspect(), actor)
        .flatMap(LostWriteCheck::streamRequestTexts)
        .flatMap(LostWriteCheck::streamWords)
        .collect(Collectors.toSet());
  }

  private static Stream<String> streamRequestTexts(Event root) {
    Bytes content = root.operation().request();
    if (root.operation().protocol() != Protocol.HTTP) {
      // The checker knows no broker's framing, so it splits the bytes and omits RESP's lengths.
      return Stream.of(content.toUtf8().replaceAll("[$*]\\d+\r\n", " "));
    }
    RecordedRequest request = Steps.decodeRequest(root);
    return Stream.of(
            Stream.of(request.getPath()),
            streamTexts(Steps.parseQuery(request)),
            streamTexts(Documents.parseDocument(HttpBodies.decodeBody(request))),
            request.headers().stream().map(HttpHeader::value))
        .flatMap(part -> part);
  }

  private static Stream<String> streamTexts(Document document) {
    if (document instanceof Document.Fields parent) {
      return Stream.concat(
          parent.fields().keySet().stream(),
          parent.fields().values().stream().flatMap(LostWriteCheck::streamTexts));
    }
    return document instanceof Document.Elements parent
        ? parent.elements().stream().flatMap(LostWriteCheck::streamTexts)
        : Stream.of(((Document.Text) document).text());
  }

  /** A column's scale may add zeros to a number. */
  private static Stream<String> streamWords(String text) {
    return WORD.matcher(text)
        .results()
        .map(MatchResult::group)
        .map(word -> word.contains(".") ? word.replaceFirst("\\.?0*$", "") : word);
  }

  private Run getSuspect() {
    return runs.certificate().suspect();
  }
}
