package io.raceproof.stores.mongodb.server;

import static io.raceproof.stores.mongodb.model.Commands.parseDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.mongodb.model.CollectionSchema;
import io.raceproof.stores.mongodb.model.Commands;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.JsonCodec;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.model.Namespace;
import io.raceproof.stores.mongodb.model.Statement;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each trace is one request. Trace 0 is recorded, but not replayed. */
class SeedingTest {
  private static final String FIND = "{'find':'c','filter':{'_id':1},'limit':1}";
  private static final String MATCHED = "{'n':1}";
  private static final CollectionSchema NO_INDEXES =
      new CollectionSchema(Document.EMPTY, List.of());

  private final List<Event> recorded = new ArrayList<>();
  private final List<Event> run = new ArrayList<>();
  private @Nullable CollectionSchema schema = NO_INDEXES;

  @Test
  void takesTheFirstReadAndSubtractsEarlierIncrements() {
    addEvent(recorded, 1, formatUpdate("{'_id':1}", "{'$inc':{'stock.free':-2}}"), MATCHED);
    addEvent(recorded, 2, FIND, "{'documents':[{'_id':1,'stock':{'free':3}}]}");
    addEvent(recorded, 1, FIND, "{'documents':[{'_id':1,'stock':{'free':77}}]}");

    assertSeed("{'_id':1,'stock':{'free':5}}");
  }

  @Test
  void reversesTheIncrementOfAReturnedNewDocument() {
    addEvent(
        recorded,
        1,
        "{'findAndModify':'c','query':{'name':'a'},'update':{'$inc':{'next':1}},'new':true}",
        "{'n':1,'documents':[{'_id':1,'name':'a','next':{'$numberLong':'8'}}]}");

    assertSeed("{'_id':1,'name':'a','next':{'$numberLong':'7'}}");
  }

  @Test
  void doesNotKnowAFieldThatWasSetBeforeItsFirstRead() {
    addEvent(recorded, 1, formatUpdate("{'_id':1}", "{'$set':{'state':'paid'}}"), MATCHED);
    addEvent(recorded, 2, FIND, "{'documents':[{'_id':1,'state':'paid','total':5}]}");

    assertSeed("{'_id':1,'total':5}");
    assertThat(listReasons(recorded)).isEmpty();
    assertThat(listReasons(recorded.subList(1, 2)))
        .containsExactly("the recording does not show the field state of c:_id=1");
  }

  @Test
  void onlyTheVariableNowReadsTheRealClock() {
    for (String operand : List.of("$$NOW", "$checkedAt")) {
      addEvent(
          run,
          1,
          "{'find':'c','filter':{'$expr':{'$gt':['$expires','" + operand + "']}}}",
          "{'documents':[]}");
    }

    assertThat(run).map(new MongoDriver()::readsRealClock).containsExactly(true, false);
  }

  @Test
  void doesNotKnowWhatAViewReturns() {
    schema = new CollectionSchema(Document.of("viewOn", "accounts"), List.of());
    addEvent(recorded, 1, FIND, "{'documents':[{'_id':1,'total':5}]}");

    assertThat(listReasons(recorded)).singleElement().asString().contains("shop.c is a view");
  }

  @Test
  void ignoresTheWritesOfAnAbortedTransaction() {
    addEvent(recorded, 1, formatUpdate("{'_id':1}", "{'$inc':{'n':1}}"), MATCHED, "t");
    addEvent(recorded, 1, "{'abortTransaction':''}", "{}", "t");
    addEvent(recorded, 2, FIND, "{'documents':[{'_id':1,'n':3}]}");

    assertSeed("{'_id':1,'n':3}");
  }

  @Test
  void leavesOutADocumentThatARequestInsertsButNotOneThatItDeletes() {
    addEvent(recorded, 1, "{'insert':'c','documents':[{'_id':1}]}", MATCHED);
    addEvent(recorded, 2, FIND, "{'documents':[{'_id':1}]}");
    addEvent(recorded, 1, "{'delete':'c','deletes':[{'q':{'_id':2},'limit':1}]}", MATCHED);
    addEvent(recorded, 1, "{'insert':'c','documents':[{'_id':2,'n':1}]}", MATCHED);

    assertSeed("{'_id':2}");
  }

  @Test
  void knowsOnlyTheProjectedFields() {
    addEvent(
        recorded,
        1,
        "{'find':'c','filter':{'_id':1},'projection':{'n':1,'absent':1}}",
        "{'documents':[{'_id':1,'n':3}]}");
    addEvent(
        run,
        1,
        formatUpdate("{'_id':1,'absent':{'$exists':false}}", "{'$inc':{'other':1}}"),
        MATCHED);
    addEvent(run, 1, formatUpdate("{'_id':1}", "{'$max':{'peak':1}}"), MATCHED);
    addEvent(run, 1, FIND, "{'documents':[{'_id':1,'n':3}]}");

    assertThat(listReasons(run))
        .containsExactly(
            "the recording does not show the field peak of c:_id=1",
            "the recording does not show all fields of c:_id=1");
  }

  @Test
  void doesNotInventTheDocumentsBehindACountOrAnotherQuery() {
    addEvent(recorded, 1, "{'count':'c','query':{'slot':7}}", "{'n':2}");
    addEvent(recorded, 1, "{'count':'c','query':{'slot':8}}", "{'n':0}");
    run.addAll(recorded);
    addEvent(run, 1, "{'find':'c','filter':{'slot':8,'state':'new'}}", "{'documents':[]}");
    addEvent(run, 1, FIND, "{'documents':[]}");

    assertSeed();
    assertThat(listReasons(run))
        .containsExactly(
            "the recording does not show the documents that a command on c:slot=7 selects",
            "the recording does not show the documents that a command on c:_id=1 selects");
  }

  @Test
  void usesAnotherRequestsReadUnlessAReplayedOneContradictsIt() {
    addEvent(
        recorded,
        0,
        "{'find':'c','filter':{}}",
        "{'documents':[{'_id':1,'n':9,'m':9},{'_id':2,'sku':'a'}]}");
    addEvent(recorded, 0, formatUpdate("{'_id':1}", "{'$set':{'m':1}}"), MATCHED);
    addEvent(recorded, 1, "{'find':'c','filter':{'sku':'a'}}", "{'documents':[]}");
    addEvent(recorded, 1, formatUpdate("{'_id':1}", "{'$inc':{'n':1}}"), MATCHED);

    assertSeed("{'_id':1,'n':9}");
  }

  @Test
  void seedsTheKeyThatRefusedAnInsertAndRequiresItsIndex() {
    addEvent(
        recorded,
        1,
        "{'insert':'c','documents':[{'_id':1,'login':'a'}]}",
        "{'n':0,'writeErrors':[{'index':0,'code':11000,'keyValue':{'login':'a'}}]}");

    assertSeed("{'_id':'unknown0','login':'a'}");
    assertThat(listReasons(recorded))
        .singleElement()
        .asString()
        .contains("newer than the agent's list");
    schema =
        new CollectionSchema(
            Document.EMPTY, List.of(parseDocument("{'key':{'login':1},'unique':true}")));
    assertThat(listReasons(recorded)).isEmpty();
    schema = null;
    assertThat(listReasons(recorded)).containsExactly("production's indexes of shop.c are unknown");
  }

  /** This is also how an older agent records the query of a view. */
  @Test
  @KnownBug("unknown-view")
  void doesNotKnowWhatACollectionWithoutASchemaReturns() {
    schema = null;
    addEvent(recorded, 1, FIND, "{'documents':[{'_id':1,'total':5}]}");

    assertThat(listReasons(recorded)).isNotEmpty();
  }

  private static String formatUpdate(String filter, String change) {
    return "{'update':'c','updates':[{'q':" + filter + ",'u':" + change + "}]}";
  }

  private CollectionState deriveState() {
    List<Execution> executions = Execution.listAll(recorded);
    return new CollectionState(executions, event -> event.position().traceId() != 0);
  }

  @Test
  void deletionOfADocumentThatAnEarlierRunCreatedIsAWrite() {
    addEvent(run, 1, "{'delete':'c','deletes':[{'q':{},'limit':0}]}", MATCHED);
    addEvent(run, 1, "{'delete':'c','deletes':[{'q':{},'limit':0}]}", "{'n':0}");

    var accesses =
        new AccessResolver(
                new CollectionSeed(deriveState(), schema, List.of()),
                List.of(),
                Execution.listAll(run),
                List.of())
            .resolveAccesses();

    assertThat(run)
        .flatMap(event -> accesses.get(event.getId()).stream().map(Access::type).toList())
        .containsExactly(AccessType.DELETE, AccessType.FAILED_CLAIM);
  }

  @Test
  void limitMakesABatchUnlessItIsALookupOfOneDocument() {
    addEvent(run, 1, FIND, "{'documents':[]}");
    addEvent(run, 1, "{'delete':'c','deletes':[{'q':{},'limit':0}]}", MATCHED);
    addEvent(run, 1, "{'delete':'c','deletes':[{'q':{},'limit':1}]}", MATCHED);
    addEvent(run, 1, "{'find':'c','filter':{},'limit':100}", "{'documents':[]}");
    addEvent(run, 1, "{'aggregate':'c','pipeline':[{'$limit':100}]}", "{'documents':[]}");

    assertThat(run)
        .map(new MongoDriver()::hasBatchLimit)
        .containsExactly(false, false, true, true, true);
  }

  private void assertSeed(String... expected) {
    assertThat(deriveState().listSeededDocuments())
        .isEqualTo(Stream.of(expected).map(Commands::parseDocument).toList());
  }

  private List<String> listReasons(List<Event> runEvents) {
    CollectionState state = deriveState();
    List<Statement> accounted =
        state.listAccountedStatements(
            filter ->
                state.listSeededDocuments().stream()
                    .filter(document -> filter.mayMatch(document, field -> true))
                    .count());
    return new UnknownReadFinder(
            new CollectionSeed(state, schema, accounted),
            Execution.listAll(recorded),
            Execution.listAll(runEvents))
        .findUnknownReads(new Namespace("shop", "c")).stream().map(UnknownRead::reason).toList();
  }

  private static void addEvent(List<Event> events, long traceId, String request, String reply) {
    addEvent(events, traceId, request, reply, "");
  }

  private static void addEvent(
      List<Event> events, long traceId, String request, String reply, String transaction) {
    long startMicros = 10L * events.size();
    events.add(
        new Event(
            EventKind.COMMAND,
            new Origin(1, "shop", "shop-1", "build"),
            Site.of("shop", "POST /", List.of()),
            new Position(traceId, Label.of(events.size()), 0, startMicros, startMicros + 5),
            new TaskState(0, false, 0, 0),
            new Operation(
                Protocol.MONGODB,
                "mongodb://server/shop",
                JsonCodec.encodeValue(parseDocument(request)),
                JsonCodec.encodeValue(parseDocument(reply)),
                Completion.REPLIED,
                new MongoHints("127.0.0.1:1", "", transaction, Bytes.EMPTY, false).toBytes()),
            List.of(),
            List.of()));
  }
}
