package io.raceproof.stores.api;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What a command may add to a stored number.
 *
 * @param field a column or a field, or an empty text for the whole key
 * @param amount null if unknown
 */
public record NumberChange(String field, @Nullable BigDecimal amount) {
  public boolean mayCancel(NumberChange other) {
    return amount == null || other.amount == null || amount.add(other.amount).signum() == 0;
  }
}
