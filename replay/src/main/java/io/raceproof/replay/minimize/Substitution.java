package io.raceproof.replay.minimize;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.token.Tokenizer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.stores.api.ValueRewriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Replaces words, by default by their tokens, throughout a proof's input. Not thread-safe. */
final class Substitution implements ValueRewriter, WordRewriter.Words {
  private final UnaryOperator<String> replacement;
  private final Map<String, String> replacementsByWord = new HashMap<>();
  private final WordRewriter rewriter = new WordRewriter(this);

  /** An original's digest would no longer match its value, and would confirm a guess of it. */
  private final Map<ValueSummary, ValueSummary> summaries = new HashMap<>();

  Substitution(Tokenizer tokenizer, Set<String> foldedWords) {
    this(word -> foldedWords.contains(Ascii.foldCase(word)) ? createToken(tokenizer, word) : word);
  }

  /** {@code replacement} receives every word. */
  Substitution(UnaryOperator<String> replacement) {
    this.replacement = replacement;
  }

  static String createToken(Tokenizer tokenizer, String word) {
    return new String(
        tokenizer.createToken(word.getBytes(ISO_8859_1), 0, word.length()), ISO_8859_1);
  }

  ProofInput applyTo(ProofInput input) {
    ProofInput rewritten =
        mapEvents(
            input,
            event -> event.withOperation(OperationRewriting.rewriteOperation(event, this, this)));
    rewritten =
        mapEvents(
            rewritten,
            event ->
                event.withAccesses(event.accesses().stream().map(this::rewriteAccess).toList()));
    return new ProofInput(
        rewritten.candidate(),
        rewritten.readers().stream()
            .map(
                answer ->
                    new ReaderExamples(
                        answer.keys().stream().map(this::rewriteResource).toList(),
                        answer.traces()))
            .toList());
  }

  private static ProofInput mapEvents(ProofInput input, UnaryOperator<Event> mapper) {
    return new ProofInput(
        input.candidate().withTraces(mapTraces(input.candidate().traces(), mapper)),
        input.readers().stream()
            .map(answer -> new ReaderExamples(answer.keys(), mapTraces(answer.traces(), mapper)))
            .toList());
  }

  private static List<Trace> mapTraces(List<Trace> traces, UnaryOperator<Event> mapper) {
    return traces.stream()
        .map(trace -> new Trace(trace.traceId(), trace.events().stream().map(mapper).toList()))
        .toList();
  }

  private Access rewriteAccess(Access access) {
    return new Access(
        rewriteResource(access.resource()),
        access.type(),
        summaries.getOrDefault(access.before(), access.before()),
        summaries.getOrDefault(access.after(), access.after()));
  }

  private Resource rewriteResource(Resource resource) {
    return new Resource(
        resource.store(),
        rewriter.rewriteText("key", resource.key()),
        resource.hasSyntheticField()
            ? resource.field()
            : rewriter.rewriteText("field", resource.field()));
  }

  @Override
  public Bytes rewriteValue(String name, Bytes value) {
    Bytes rewritten = rewriter.rewriteValue(name, value);
    summaries.put(ValueSummary.of(value), ValueSummary.of(rewritten));
    return rewritten;
  }

  @Override
  public Bytes rewriteName(Bytes name) {
    return rewriter.rewriteName(name);
  }

  @Override
  public String rewriteWord(String name, String word, Rank rank) {
    return replacementsByWord.computeIfAbsent(word, replacement);
  }

  @Override
  public void visitSyntax(String text) {}
}
