package io.raceproof.stores.mongodb.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteTargetsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'aggregate':'c','pipeline':[{'$group':{'_id':1}},{'$merge':'d'}]} | [shop.d]
      {'aggregate':'c','pipeline':[{'$merge':{'into':'d','on':'_id'}}]} | [shop.d]
      {'aggregate':'c','pipeline':[{'$merge':{'into':{'db':'stats','coll':'d'}}}]} | [stats.d]
      {'aggregate':'c','pipeline':[{'$out':{'db':'stats','coll':'d'}}]} | [stats.d]
      {'aggregate':'c','pipeline':[{'$match':{'a':1}}]} | []
      {'mapReduce':'c','out':{'replace':'d'}} | [shop.d]
      {'mapReduce':'c','out':{'inline':1}} | []
      {'bulkWrite':1,'nsInfo':[{'ns':'shop.a.b'},{'ns':'stats.d'}]} | [shop.a.b, stats.d]
      {'renameCollection':'shop.next','to':'shop.d'} | [shop.d]
      {'update':'c','updates':[]} | [shop.c]
      {'currentOp':1} | []
      """)
  void listsTheCollectionsThatACommandWrites(String request, String expected) {
    assertThat(WriteTargets.listTargets("shop", Commands.parseDocument(request)))
        .hasToString(expected);
  }
}
