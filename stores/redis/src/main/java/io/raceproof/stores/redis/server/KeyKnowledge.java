package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.KeyType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tracks which parts of one key are known during a run: from its seed, or because the run wrote
 * them.
 */
final class KeyKnowledge {
  private final KeyImage image;
  private final Set<Bytes> writtenFields = new HashSet<>();
  private final Set<Bytes> inexactFields;
  private boolean complete;
  private boolean sizeKnown;
  private boolean ttlKnown;

  KeyKnowledge(KeyImage image) {
    this.image = image;
    inexactFields = new HashSet<>(image.listInexactFields());
    complete = image.isComplete();
    sizeKnown = image.getSize() >= 0;
    ttlKnown = image.getTtlMillis().isPresent() || image.getSize() == 0;
  }

  static KeyKnowledge ofAbsentKey() {
    KeyImage image = new KeyImage();
    image.learnValue(Cell.ABSENT);
    return new KeyKnowledge(image);
  }

  boolean isExact() {
    return complete && inexactFields.isEmpty();
  }

  /**
   * Applies one effect of the run, and returns how its result depended on unknown state.
   *
   * @param recorded the effects on this key of identical recorded requests, with their pre-images
   */
  Dependence applyEffect(KeyEffect effect, List<KeyEffect> recorded) {
    // Removing the seed's last element deletes the time to live, which unknown elements would keep.
    ttlKnown &= !mayRemoveElement(effect) || sizeKnown || isEveryFieldKnown();
    if (effect instanceof KeyEffect.CellAccess access) {
      Bytes field = access.field();
      return field == null ? applyKeyAccess(access) : applyFieldAccess(field, access);
    } else if (effect instanceof KeyEffect.Selection selection) {
      return judgeSelection(selection, recorded);
    } else if (effect instanceof KeyEffect.Opaque opaque) {
      return applyOpaqueAccess(opaque, recorded);
    } else if (effect instanceof KeyEffect.SizeRead) {
      return Dependence.of(sizeKnown || isEveryFieldKnown(), false);
    } else if (effect instanceof KeyEffect.ListPush) {
      return Dependence.of(sizeKnown, true);
    } else if (effect instanceof KeyEffect.ListRead || effect instanceof KeyEffect.ListPop) {
      return Dependence.of(sizeKnown, !recorded.isEmpty());
    } else if (effect instanceof KeyEffect.Existence existence) {
      return Dependence.of(isExistenceKnown(existence.exists()), true);
    } else if (effect instanceof KeyEffect.TtlRead) {
      return Dependence.of(ttlKnown, false);
    }
    ttlKnown |= effect instanceof KeyEffect.TtlWrite;
    return Dependence.NONE;
  }

  private Dependence applyKeyAccess(KeyEffect.CellAccess access) {
    Cell before = access.before();
    boolean blind = access.type() == AccessType.WRITE && before.equals(Cell.UNKNOWN);
    boolean known =
        blind
            || (before.state() == Cell.State.KNOWN
                ? complete
                : isExistenceKnown(before.isPresent()));
    if (access.type().isWrite() && access.type() != AccessType.INCREMENT) {
      complete = true;
      sizeKnown = true;
      ttlKnown = true;
      inexactFields.clear();
    }
    return Dependence.of(known, !access.type().isRead() || isCount(access));
  }

  private Dependence applyFieldAccess(Bytes field, KeyEffect.CellAccess access) {
    boolean presenceKnown =
        complete
            || writtenFields.contains(field)
            || !image.getField(field).equals(Cell.UNKNOWN)
            || access.type() == AccessType.APPEND;
    boolean readsValue =
        access.before().state() == Cell.State.KNOWN || access.type() == AccessType.UPDATE;
    boolean known = presenceKnown && !(readsValue && inexactFields.contains(field));
    if (access.type().isWrite()) {
      sizeKnown &= presenceKnown;
      if (known || (access.after().isExact() && access.type() != AccessType.INCREMENT)) {
        writtenFields.add(field);
        inexactFields.remove(field);
      }
    }
    boolean setAddition =
        access.keyType() == KeyType.SET && access.type().isWrite() && access.after().isPresent();
    return Dependence.of(known, !access.type().isRead() || setAddition || isCount(access));
  }

  private Dependence applyOpaqueAccess(KeyEffect.Opaque opaque, List<KeyEffect> recorded) {
    if (isExact()) {
      return Dependence.NONE;
    }
    if (opaque.type().isWrite()) {
      sizeKnown = false;
      complete = false;
    }
    // The pre-image of a large collection holds the fields that the command names.
    boolean partialPreImage = recorded.stream().anyMatch(KeyEffect.SizeRead.class::isInstance);
    return Dependence.of(
        opaque.type() == AccessType.FAILED_CLAIM, !opaque.type().isRead() || partialPreImage);
  }

  /** A query that the recording also made has its matches in the seed, unless it ran past them. */
  private Dependence judgeSelection(KeyEffect.Selection selection, List<KeyEffect> recorded) {
    boolean scoresKnown = selection.keyType() != KeyType.ZSET || inexactFields.isEmpty();
    if (!scoresKnown
        && inexactFields.stream()
            .anyMatch(field -> selection.cells().getOrDefault(field, Cell.UNKNOWN).isExact())) {
      return Dependence.DIRECT;
    }
    boolean covered =
        recorded.stream()
            .anyMatch(
                effect ->
                    effect instanceof KeyEffect.Selection original
                        && (selection.cells().size() >= original.cells().size()
                            || (scoresKnown
                                && original.coverage() == KeyEffect.Coverage.ALL_MATCHES)));
    return Dependence.of(
        isEveryFieldKnown() && scoresKnown,
        selection.coverage() == KeyEffect.Coverage.WHOLE_KEY ? isEveryFieldKnown() : covered);
  }

  private static boolean mayRemoveElement(KeyEffect effect) {
    return effect instanceof KeyEffect.ListPop
        || (effect instanceof KeyEffect.Opaque opaque && opaque.type().isWrite())
        || (effect instanceof KeyEffect.CellAccess access
            && access.field() != null
            && access.type().isWrite()
            && !access.after().isPresent());
  }

  private boolean isEveryFieldKnown() {
    return complete || image.hasNoUnknownFieldsExcept(writtenFields);
  }

  /** A seed holds only what is known to exist, except for the placeholder inside a list. */
  private boolean isExistenceKnown(boolean exists) {
    return complete || sizeKnown || (exists && !image.hasListElements());
  }

  /** Whether {@code access} counts up from nothing, as every counter once did. */
  private static boolean isCount(KeyEffect.CellAccess access) {
    return access.type() == AccessType.INCREMENT
        && access.before().equals(Cell.ZERO)
        && !access.after().value().toUtf8().startsWith("-");
  }

  /** How a result depends on unknown state; see {@link UnknownRead#incidental()}. */
  enum Dependence {
    NONE,
    INCIDENTAL,
    DIRECT;

    static Dependence of(boolean known, boolean incidental) {
      if (known) {
        return NONE;
      }
      return incidental ? INCIDENTAL : DIRECT;
    }
  }
}
