package io.raceproof.protocol.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueSummaryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      -17 | NUMBER | -17
      007 | OPAQUE | 0
      paid | OPAQUE | 0
      {"productId":9,"price":1999,"inStock":3} | DOCUMENT | 3
      {"amount": 12.5, "version": 4} | DOCUMENT | 4
      {"id":9,"at":1800000000000,"points":-2} | DOCUMENT | -2
      {"id":9,"state":"open"} | OPAQUE | 0
      {"price":5,"seatsRemaining":2} | DOCUMENT | 2
      {"price":5,"emaining":2} | DOCUMENT | 5
      {"account":5,"größe":7,"QTY":2} | DOCUMENT | 2
      state=open&balance=70 | DOCUMENT | 70
      """)
  void extractsTheNumericFeature(
      String value, ValueSummary.Kind expectedKind, long expectedNumber) {
    ValueSummary summary = ValueSummary.of(Bytes.ofUtf8(value));
    assertThat(summary.kind()).isEqualTo(expectedKind);
    assertThat(summary.number()).isEqualTo(expectedNumber);
  }

  @Property
  void summaryOfAnyBytesRoundTrips(@ForAll byte[] value) {
    ValueSummary summary = ValueSummary.of(Bytes.wrap(value));
    ByteWriter writer = new ByteWriter(16);
    summary.writeTo(writer);
    assertThat(ValueSummary.readFrom(new ByteReader(writer.toBytes()))).isEqualTo(summary);
  }
}
