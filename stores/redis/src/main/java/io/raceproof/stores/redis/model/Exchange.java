package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command with its successful reply, and the effects that its interpreter has found so far. */
record Exchange(RedisCommand command, CommandSpec spec, RedisValue reply, List<KeyEffect> effects) {
  Bytes getKey() {
    return command.getArgument(0);
  }

  List<Bytes> getKeys() {
    return spec.keyFinder().apply(command);
  }

  void addEffect(KeyEffect effect) {
    effects.add(effect);
  }

  void addKeyAccess(Bytes key, AccessType type, Cell before, Cell after) {
    effects.add(new KeyEffect.CellAccess(key, spec.keyType(), null, type, before, after));
  }

  void addKeyRead(Bytes key, Cell cell) {
    addKeyAccess(key, AccessType.READ, cell, cell);
  }

  /** Adds an access to a field of the first key, or to its value if {@code field} is null. */
  void addFieldAccess(@Nullable Bytes field, AccessType type, Cell before, Cell after) {
    effects.add(new KeyEffect.CellAccess(getKey(), spec.keyType(), field, type, before, after));
  }

  void addFieldRead(Bytes field, Cell cell) {
    addFieldAccess(field, AccessType.READ, cell, cell);
  }

  /** Adds a write that succeeds only if the cell is absent. */
  void addClaim(@Nullable Bytes field, boolean succeeded, Cell value) {
    Cell before = getCountedCell(succeeded ? 0 : 1, 1);
    addFieldAccess(
        field,
        succeeded ? AccessType.CLAIM : AccessType.FAILED_CLAIM,
        before,
        succeeded ? value : before);
  }

  /** Adds an increment, whose reply is the new value. An absent counter reads as 0. */
  void addIncrement(@Nullable Bytes field, Bytes amount, boolean negated) {
    Cell before;
    try {
      BigDecimal delta = new BigDecimal(amount.toUtf8());
      BigDecimal previous =
          new BigDecimal(reply.asBytes().toUtf8()).add(negated ? delta : delta.negate());
      before = Cell.of(Bytes.ofUtf8(previous.stripTrailingZeros().toPlainString()));
    } catch (NumberFormatException infiniteScore) {
      before = Cell.UNKNOWN;
    }
    addFieldAccess(field, AccessType.INCREMENT, before, Cell.ofReply(reply));
  }

  Cell getCountedCell(long presentCount, long totalCount) {
    return Cell.ofCount(presentCount, totalCount, spec.keyType());
  }
}
