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
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.ValueRewriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Replaces ids in recorded requests and in stored values. */
public record Substitution(Map<String, String> texts) implements ValueRewriter {
  @Override
  public Bytes rewriteValue(String name, Bytes value) {
    return applyTo(value);
  }

  @Override
  public Bytes rewriteName(Bytes name) {
    return applyTo(name);
  }

  @Override
  public void visitSyntax(String text) {}

  public Event applyTo(Event entry) {
    Operation operation = entry.operation();
    if (Events.isDelivery(entry)) {
      return entry.withOperation(
          StoreDrivers.getBrokerDriver(entry).rewriteOperation(entry, this, this));
    }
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

  public StoreState.Entry applyTo(StoreState.Entry entry) {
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
