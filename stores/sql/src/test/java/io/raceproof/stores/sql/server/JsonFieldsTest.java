package io.raceproof.stores.sql.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonFieldsTest {
  @Test
  void absentFieldHasItsParentsUnlessTheyWereAbsentToo() {
    JsonFields fields = new JsonFields();
    fields.addField(List.of("billing", "charged"), SqlValue.NULL);
    fields.addField(List.of("mail", "sent"), SqlValue.NULL);
    fields.addField(List.of("mail"), SqlValue.NULL);

    assertThat(fields.toDocument().text()).isEqualTo("{\"billing\": {}}");
  }

  @Test
  @KnownBug("json-array-index")
  void fieldBehindAnArrayIndexIsSeeded() {
    JsonFields fields = new JsonFields();
    fields.addField(List.of("accounts", "0", "balance"), SqlValue.ofText("1000"));

    assertThat(fields.toDocument().text()).isEqualTo("{\"accounts\": [{\"balance\": 1000}]}");
  }
}
