package io.raceproof.replay.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlStatement;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderPathsTest {
  private static final Event READ =
      new TraceBuilder(1, 0, 100).addAccess(10, AccessType.READ, "notes", 1).getLastEvent();
  private static final Event LISTING = createQuery("SELECT * FROM notes");

  @Test
  void keepsAnotherStatementOfTheSameFrames() {
    Trace page = new Trace(1, List.of(LISTING));
    Trace count = new Trace(2, List.of(createQuery("SELECT count(*) FROM notes")));

    assertThat(ReaderPaths.selectDistinct(List.of(page, count, new Trace(3, List.of(LISTING)))))
        .containsExactly(page, count);
  }

  @Test
  void keepsAReaderThatAddsAnUnsafeCall() {
    Trace page = new Trace(1, List.of(LISTING));
    Trace proxy = new Trace(2, List.of(LISTING, createCall("GET")));
    Trace invoice = new Trace(3, List.of(LISTING, createCall("POST")));

    assertThat(ReaderPaths.selectDistinct(List.of(page, proxy, invoice)))
        .containsExactly(page, invoice);
  }

  @Test
  void recognizesARequestThatOnlyCounts() {
    Resource key = READ.accesses().get(0).resource();
    TraceBuilder request =
        new TraceBuilder(1, 0, 100).addAccess(10, AccessType.INCREMENT, "notes", 5);
    assertThat(ReaderPaths.onlyCounts(request.build(), key)).isTrue();

    request.addAccess(20, AccessType.READ, "notes", 5);
    assertThat(ReaderPaths.onlyCounts(request.build(), key)).isFalse();
  }

  private static Event createQuery(String text) {
    SqlRequest request =
        new SqlRequest(SqlRequest.Kind.AUTOCOMMIT, List.of(new SqlStatement(text, List.of())));
    return READ.withOperation(
        new Operation(Protocol.SQL, "", request.toBytes(), Bytes.EMPTY, Completion.REPLIED));
  }

  private static Event createCall(String method) {
    Bytes request =
        new RecordedRequest(method, "/charges", List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    return new Event(
        EventKind.CALL,
        READ.origin(),
        READ.site(),
        READ.position(),
        READ.task(),
        new Operation(Protocol.HTTP, "gateway:443", request, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        List.of());
  }
}
