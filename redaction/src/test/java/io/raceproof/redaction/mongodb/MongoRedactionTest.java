package io.raceproof.redaction.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.JsonCodec;
import io.raceproof.stores.mongodb.model.MongoCommand;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MongoRedactionTest {
  private static final Redactor REDACTOR =
      Redactor.createObserved(List.of("loyalty_tier"), secret -> {});

  /** Each case has the value {@code 482913} or {@code Tr0ub4dor}, and only once. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'insert':'c','documents':[{'login':{'password':'Tr0ub4dor'}}]} | {'n':1}
      {'insert':'c','documents':[{'pin':{'$numberLong':'482913'}}]} | {'n':1}
      {'insert':'c','documents':[{'loyalty_tier':[{'a':'Tr0ub4dor'}]}]} | {'n':1}
      {'find':'c','filter':{'otp':{'$in':[482913]}}} | {'documents':[]}
      {'find':'c','filter':{'$or':[{'user.firstName':{'$not':{'$eq':'Tr0ub4dor'}}}]}} | {'documents':[]}
      {'find':'c','filter':{'surname':{'$pattern':'i/^Tr0ub4dor$'}}} | {'documents':[]}
      {'find':'c','filter':{'_id':1}} | {'documents':[{'_id':1,'apiKey':'Tr0ub4dor'}]}
      {'find':'c','filter':{'key':'pin'},'projection':{'value':1}} | {'documents':[{'value':482913}]}
      {'update':'c','updates':[{'q':{'name':'otp'},'u':{'$set':{'value':482913}}}]} | {'n':1}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$push':{'backupCodes':{'$each':[482913]}}}}]} | {'n':1}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$set':{'cards.$.pin':482913}}}]} | {'n':1}
      {'findAndModify':'c','query':{'_id':1},'update':{'$setOnInsert':{'secret':'Tr0ub4dor'}}} | {'n':0,'documents':[]}
      {'insert':'c','documents':[{'_id':1}]} | {'n':0,'writeErrors':[{'index':0,'code':11000,'keyValue':{'pin':482913}}]}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$unset':{'api_keys.$[old]':''}},'arrayFilters':[{'old':'Tr0ub4dor'}]}]} | {'n':1}
      {'findAndModify':'c','query':{'_id':1},'update':{'$set':{'backupCodes.$[c].used':true}},'arrayFilters':[{'$or':[{'c.value':{'$in':[482913]}}]}]} | {'n':0,'documents':[]}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$set':{'tokens.$[t]':'Hk3Jd8sLp2Qw9Tr0ub4dor'}},'arrayFilters':[{'t':''}]}]} | {'n':1}
      {'distinct':'c','key':'pin'} | {'values':[482913]}
      {'find':'c','filter':{'_id':'smtp_password'},'projection':{'_id':0}} | {'documents':[{'value':'Tr0ub4dor'}]}
      {'find':'c','filter':{}} | {'documents':[{'_id':'smtp_password','value':'Tr0ub4dor'}]}
      {'insert':'c','documents':[{'_id':'smtp_password','value':'Tr0ub4dor'}]} | {'n':1}
      {'find':'refresh_tokens','filter':{'$or':[{'_id':{'$in':['Hk3Jd8sLp2Qw9Tr0ub4dor']}}]}} | {'documents':[]}
      {'insert':'sessions','documents':[{'_id':'Hk3Jd8sLp2Qw9Tr0ub4dor'}]} | {'n':1}
      {'insert':'refresh_tokens','documents':[{'_id':'3f482913-9d4a-4e7b-8a6c-5d1e0f9b7a23'}]} | {'n':1}
      {'find':'sessions','filter':{'_id':{'$uuid':'3f482913-9d4a-4e7b-8a6c-5d1e0f9b7a23'}}} | {'documents':[]}
      {'insert':'c','documents':[{'tokens':{'Hk3Jd8sLp2Qw9Tr0ub4dor':1}}]} | {'n':1}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$set':{'sessions.Hk3Jd8sLp2Qw9Tr0ub4dor.uses':1}}}]} | {'n':1}
      {'insert':'c','documents':[{'pin':482913.0}]} | {'n':1}
      {'insert':'c','documents':[{'phone':1.4154829137E10}]} | {'n':1}
      {'find':'apiKeys','filter':{}} | {'documents':[{'_id':'Hk3Jd8sLp2Qw9Tr0ub4dor'}]}
      """)
  void replacesTheValueAndKeepsTheCommand(String request, String reply) {
    MongoCommand redacted = redactCommand(request, reply);

    assertThat(redacted.toString()).doesNotContain("482913", "Tr0ub4dor");
    assertThat(redacted.findUnmodeledPart()).isEmpty();
    assertThat(redacted.listStatements()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'find':'c','filter':{'$expr':{'$eq':['$pin',482913]}}} | {'documents':[]}
      {'find':'c','filter':{'$where':'this.x == 482913'}} | {'documents':[]}
      {'find':'c','projection':{'p':'$user.password'}} | {'documents':[{'p':'Tr0ub4dor'}]}
      {'aggregate':'c','pipeline':[{'$group':{'_id':'$otp'}}]} | {'documents':[{'_id':482913}]}
      {'aggregate':'c','pipeline':[{'$match':{'key':'pin'}},{'$project':{'p':'$value'}}]} | {'documents':[{'p':482913}]}
      {'update':'c','updates':[{'q':{'attrs.name':'password'},'u':{'$set':{'attrs.$.value':'Tr0ub4dor'}}}]} | {'n':1}
      {'update':'c','updates':[{'q':{'attrs':{'$elemMatch':{'name':{'$in':['otp']}}}},'u':{'$set':{'attrs.$.value':482913}}}]} | {'n':1}
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$set':{'attrs.$[e].value':'Tr0ub4dor'}},'arrayFilters':[{'e.name':'password'}]}]} | {'n':1}
      {'createUser':'Tr0ub4dor','x':482913} | {}
      {'find':'c','filter':{'attrs':{'$elemMatch':{'value':482913,'name':'pin'}}}} | {'documents':[]}
      {'find':'c','filter':{'contact':{'$pattern':'i/^Tr0ub4dor@example\\\\.com$'}}} | {'documents':[]}
      {'find':'c','filter':{'contact':{'$regex':'^Tr0ub4dor@example\\\\.com$'}}} | {'documents':[]}
      """)
  void omitsACommandWhoseValuesLackTheirNames(String request, String reply) {
    MongoCommand redacted = redactCommand(request, reply);

    assertThat(redacted.toString()).doesNotContain("482913", "Tr0ub4dor");
    assertThat(redacted.findUnmodeledPart()).isPresent();
  }

  @Test
  void keepsTypesOptionsAndOrdinaryValues() {
    MongoCommand redacted =
        redactCommand(
            "{'find':'c','filter':{'_id':{'$oid':'6b42fe1014a56a44ddab0bac'}},'sort':{'loyalty_tier':1},'projection':{'loyalty_tier':0}}",
            "{'documents':[{'balance':{'$numberLong':'123456'},'dateOfBirth':{'$date':'1990-05-17T00:00:00Z'},'token':{'$uuid':'00112233-4455-4677-8899-aabbccddeeff'}}]}");

    assertThat(redacted.request().toPlainText())
        .contains("6b42fe1014a56a44ddab0bac", "\"loyalty_tier\":1", "\"loyalty_tier\":0");
    assertThat(redacted.reply().toPlainText())
        .contains("123456")
        .doesNotContain("1990-05-17", "aabbccddeeff");
    assertThat(redacted.reply().isWellFormed()).isTrue();
  }

  @Test
  void idGetsTheSameTokenInAFilterAndInADocument() {
    MongoCommand redacted =
        redactCommand(
            "{'find':'refresh_tokens','filter':{'_id':'Hk3Jd8sLp2Qw9Tr0ub4dor'}}",
            "{'documents':[{'_id':'Hk3Jd8sLp2Qw9Tr0ub4dor','uses':3}]}");

    assertThat(redacted.request().getDocument("filter").getText("_id"))
        .isNotEqualTo("Hk3Jd8sLp2Qw9Tr0ub4dor")
        .isEqualTo(redacted.reply().listDocuments("documents").get(0).getText("_id"));
  }

  @Test
  void arrayFilterKeepsItsIdentifiersAndGetsTheTokenOfTheArray() {
    String request =
        "{'update':'c','updates':[{'q':{'_id':1},'u':{'$set':{'api_keys.$[k].uses':1,'tags.$[t]':'a'}},"
            + "'arrayFilters':[{'k.value':'%s','k.state':'active'},{'t':'blue'}]}]}";
    String token =
        redactCommand("{'find':'c','filter':{'api_keys':'Tr0ub4dor'}}", "{'documents':[]}")
            .request()
            .getDocument("filter")
            .getText("api_keys");

    assertThat(redactCommand(request.formatted("Tr0ub4dor"), "{'n':1}").request())
        .isEqualTo(parseDocument(request.formatted(token)));
  }

  @Test
  void keepsTheIdsOfAnOrdinaryCollection() {
    String request = "{'insert':'orders','documents':[{'_id':'Hk3Jd8sLp2Qw9Tr0ub4dor','value':7}]}";

    assertThat(redactCommand(request, "{'n':1}").request()).isEqualTo(parseDocument(request));
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "passwords", "training_sessions"})
  void keepsAUuidThatIdentifiesNoToken(String collection) {
    String request =
        "{'insert':'%s','documents':[{'_id':'3f482913-9d4a-4e7b-8a6c-5d1e0f9b7a23'}]}"
            .formatted(collection);

    assertThat(redactCommand(request, "{'n':1}").request()).isEqualTo(parseDocument(request));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'find':'c','filter':{'name':'api_key'},'projection':{'value':1}} | 7 | false | false
      {'aggregate':'c','pipeline':[{'$project':{'value':'$password'}}]} | 7 | false | true
      {'find':'c','filter':{'name':'motto'}} | 8 | false | true
      {'find':'c','filter':{'name':'motto'}} | 7 | true | false
      """)
  void laterBatchIsRedactedByTheQueryOfItsCursor(
      String query, long openedCursorId, boolean expectedClear, boolean expectedOmitted) {
    CursorLabels cursors = new CursorLabels();
    MongoRedaction redaction = new MongoRedaction(REDACTOR.createForEntry());
    redaction.redactCommand(
        new MongoCommand(parseDocument(query), parseDocument("{'documents':[],'more':true}")),
        openedCursorId,
        cursors);

    MongoCommand batch =
        redaction.redactCommand(
            new MongoCommand(
                parseDocument("{'getMore':'c'}"),
                parseDocument("{'documents':[{'value':'Tr0ub4dor'}]}")),
            7,
            cursors);

    assertThat(batch.toString().contains("Tr0ub4dor")).isEqualTo(expectedClear);
    assertThat(batch.findUnmodeledPart().isPresent()).isEqualTo(expectedOmitted);
  }

  private static MongoCommand redactCommand(String request, String reply) {
    return new MongoRedaction(REDACTOR.createForEntry())
        .redactCommand(new MongoCommand(parseDocument(request), parseDocument(reply)));
  }

  private static Document parseDocument(String json) {
    return JsonCodec.decodeDocument(Bytes.ofUtf8(json.replace('\'', '"')));
  }
}
