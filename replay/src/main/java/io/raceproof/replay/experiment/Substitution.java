package io.raceproof.replay.experiment;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;

/** Replaces ids in recorded requests and in stored values. */
record Substitution(Map<String, String> texts) {
  /** A broker's frame holds lengths, so it is changed only if its size stays the same. */
  Event applyTo(Event entry) {
    Operation operation = entry.operation();
    Bytes replaced =
        Messages.decodeRequest(entry)
            .map(
                request ->
                    new RecordedRequest(
                            request.method(),
                            applyTo(request.uri()),
                            request.headers().stream()
                                .map(
                                    header ->
                                        header.name().equals("content-length")
                                            ? header
                                            : new HttpHeader(
                                                header.name(),
                                                texts.getOrDefault(header.value(), header.value())))
                                .toList(),
                            new HttpBody(
                                request.body().capture(), applyTo(request.body().content())))
                        .encode())
            .or(
                () ->
                    Optional.of(applyTo(operation.request()))
                        .filter(frame -> frame.length() == operation.request().length()))
            .orElse(operation.request());
    return entry.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            replaced,
            operation.response(),
            operation.completion(),
            operation.seedHints()));
  }

  StoreState.Entry applyTo(StoreState.Entry entry) {
    return new StoreState.Entry(applyTo(entry.key()), applyTo(entry.value()), entry.ttlMillis());
  }

  Resource applyTo(Resource key) {
    return new Resource(key.store(), applyTo(key.key()), key.field());
  }

  StoredValue applyTo(StoredValue value) {
    return new StoredValue(
        value.shape(),
        value.elements().stream()
            .map(
                element ->
                    new StoredValue.Element(applyTo(element.name()), applyTo(element.value())))
            .toList());
  }

  String applyTo(String text) {
    return Tokens.replaceWords(text, texts);
  }

  private Bytes applyTo(Bytes content) {
    return Bytes.wrap(
        applyTo(new String(content.unwrap(), StandardCharsets.ISO_8859_1))
            .getBytes(StandardCharsets.ISO_8859_1));
  }
}
