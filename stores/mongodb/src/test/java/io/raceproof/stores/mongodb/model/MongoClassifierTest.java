package io.raceproof.stores.mongodb.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MongoClassifierTest {
  private final List<String> unwatched = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'find':'c','filter':{'sku':'a','status':'new'}} | {'documents':[{'_id':1,'ownerId':2,'n':3}]} | READ c:sku=a, READ c:_id=1, READ c:ownerId=2
      {'find':'c','filter':{'_id':{'$in':[1,2.0]}}} | {'documents':[]} | READ c:_id=1, READ c:_id=2
      {'find':'c','filter':{'$or':[{'a':1},{'b.c':2}]}} | {'documents':[]} | READ c:a=1, READ c:b_c=2
      {'find':'c','filter':{'$or':[{'a':1},{'b':{'$gt':2}}]}} | {'documents':[]} | READ c:a=1, READ c:*
      {'aggregate':'c','pipeline':[{'$match':{'seat':3}},{'$group':{'_id':1,'n':{'$sum':1}}}]} | {'documents':[]} | READ c:seat=3
      {'count':'c','query':{'a.b.c.id':7}} | {'n':0} | READ c:a_b_c_id=7, READ c:*
      {'count':'c','query':{'lines.0.sku':'a'}} | {'n':0} | READ c:lines_0_sku=a, READ c:lines_sku=a
      {'aggregate':'c','pipeline':[{'$match':{'sku':'a'}},{'$addFields':{'n':1}}]} | {'documents':[{'_id':4,'n':1}]} | READ c:sku=a, READ c:_id=4
      {'aggregate':'c','pipeline':[{'$match':{'sku':'a'}},{'$group':{'_id':'$n'}}]} | {'documents':[{'_id':4}]} | READ c:sku=a
      {'insert':'c','documents':[{'_id':1,'status':'new','lines':[{'sku':'a'}]}]} | {'n':1} | APPEND c:_id=1, APPEND c:lines_sku=a, APPEND c:*
      {'insert':'c','documents':[{'_id':1},{'_id':2},{'_id':3}]} | {'n':1,'writeErrors':[{'index':1,'code':11000}]} | APPEND c:_id=1, APPEND c:*, FAILED_CLAIM c:_id=2, FAILED_CLAIM c:_id=3
      {'update':'c','updates':[{'q':{'_id':1},'u':{'sku':'a','n':2}}]} | {'n':1} | WRITE c:_id=1, WRITE c:sku=a
      {'update':'c','updates':[{'q':{'sku':'a'},'u':{'sku':'a','n':2}}]} | {'n':1} | WRITE c:sku=a
      {'update':'c','updates':[{'q':{'_id':1,'version':3},'u':{'version':4}}]} | {'n':1} | CLAIM c:_id=1
      {'update':'c','updates':[{'q':{'_id':1},'u':{'$push':{'a':{'$each':[1],'$slice':-5}}}}]} | {'n':1} | UPDATE c:_id=1
      {'update':'c','updates':[{'q':{'day':'x'},'u':{'$inc':{'n':1}},'upsert':true}]} | {'n':1,'upserted':[{'index':0,'_id':9}]} | UPDATE c:day=x, UPDATE c:_id=9, APPEND c:*
      {'findAndModify':'c','query':{'status':'new'},'remove':true} | {'n':1,'documents':[{'_id':4}]} | DELETE c:*, DELETE c:_id=4
      {'findAndModify':'c','query':{'_id':1},'update':{'$setOnInsert':{'n':0}},'upsert':true,'new':true} | {'n':1,'documents':[{'_id':1,'n':7}]} | READ c:_id=1
      {'findAndModify':'c','query':{'_id':1},'update':{'$setOnInsert':{'n':0}},'upsert':true,'new':true} | {} | UPDATE c:_id=1
      {'findAndModify':'c','query':{'_id':1},'update':{'$setOnInsert':{'n':0},'$inc':{'uses':1}},'upsert':true} | {'n':1,'documents':[{'_id':1,'n':7}]} | INCREMENT c:_id=1
      {'delete':'c','deletes':[{'q':{'_id':1},'limit':1}]} | {} | DELETE c:_id=1
      """)
  void derivesTheAccessesOfACommand(String request, String reply, String expected) {
    assertThat(describeAccesses(request, reply)).isEqualTo(expected);
    assertThat(unwatched).isEmpty();
  }

  @Test
  void countsWhatItsAccessesMayMiss() {
    describeAccesses(
        "{'update':'c','updates':[{'q':{'status':'new'},'u':{'$set':{'n':1}},'multi':true}]}",
        "{'n':5}");
    describeAccesses(
        "{'aggregate':'c','pipeline':[{'$facet':{'a':[{'$unionWith':'d'}]}}]}", "{'documents':[]}");
    describeAccesses("{'bulkWrite':''}", "{}");

    assertThat(unwatched)
        .containsExactly(
            "write to c without an identifying value", "stage $unionWith", "command bulkWrite");
  }

  private String describeAccesses(String request, String reply) {
    return MongoClassifier.classifyCommand(
            "store", Commands.parseCommand(request, reply), unwatched::add)
        .stream()
        .map(access -> access.type() + " " + access.resource().key())
        .collect(Collectors.joining(", "));
  }
}
