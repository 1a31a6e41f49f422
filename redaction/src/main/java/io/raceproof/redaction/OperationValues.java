package io.raceproof.redaction;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import java.util.function.UnaryOperator;

/** Decodes an event's operation into its keys, values and bodies, without code and column names. */
public interface OperationValues {
  /**
   * Returns the operation with the results of the rewriters, which return an unchanged value itself
   * and may change the length of another.
   */
  Operation rewriteValues(Event event, UnaryOperator<byte[]> sent, UnaryOperator<byte[]> received);
}
