package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.KeyType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Infers a key's initial state from its effects in recorded order. It tracks what the writes so far
 * have changed, and passes to the image only what an observation says of the unchanged rest.
 */
final class KeyHistory {
  /** The largest collection that is padded to its size, which is written again for every run. */
  private static final long MAX_SIZE = 50_000;

  /** The same limit where the size is only the by-product of a push. */
  private static final long MAX_INCIDENTAL_SIZE = 1_000;

  private final KeyImage image = new KeyImage();
  private final Set<Cell> writtenValues = new HashSet<>();
  private final Map<Bytes, Set<Cell>> writtenFields = new HashMap<>();
  private final ListEnd head = new ListEnd();
  private final ListEnd tail = new ListEnd();
  private long sizeDelta;
  private boolean sizeDeltaKnown = true;

  /** Also set by a removal, which deletes the key if it takes the last element. */
  private boolean ttlWritten;

  /** Set once later observations say nothing of the initial state. */
  private boolean closed;

  KeyImage getImage() {
    return image;
  }

  void applyEffect(KeyEffect effect) {
    if (closed) {
      return;
    }
    if (writtenValues.isEmpty()) {
      image.learnType(effect.keyType());
    }
    if (effect instanceof KeyEffect.CellAccess access && access.field() == null) {
      observeValue(access.before());
      if (access.type().isWrite()) {
        writtenValues.add(access.after());
        ttlWritten |= access.type() != AccessType.INCREMENT;
      }
    } else if (effect instanceof KeyEffect.Opaque opaque) {
      closed = opaque.type().isWrite();
    } else if (effect instanceof KeyEffect.LockAccess) {
      // A holder outside the replay would never release the lock.
      image.learnValue(Cell.ABSENT);
      closed = true;
    } else if (effect instanceof KeyEffect.TtlWrite) {
      ttlWritten = true;
    } else if (effect instanceof KeyEffect.TtlRead ttl && !ttlWritten) {
      image.learnTtl(ttl.millis());
    } else if (effect instanceof KeyEffect.TtlEstimate ttl && !ttlWritten) {
      image.learnTtlEstimate(ttl.millis());
    } else if (writtenValues.isEmpty()) {
      applyCollectionEffect(effect);
    }
  }

  private void applyCollectionEffect(KeyEffect effect) {
    if (effect instanceof KeyEffect.CellAccess access && access.field() != null) {
      applyFieldAccess(access.field(), access);
    } else if (effect instanceof KeyEffect.Existence existence) {
      observeValue(existence.exists() ? Cell.PRESENT : Cell.ABSENT);
    } else if (effect instanceof KeyEffect.Selection selection) {
      selection.cells().forEach(this::observeField);
      if (selection.coverage() == KeyEffect.Coverage.WHOLE_KEY) {
        observeSize(selection.cells().size(), Long.MAX_VALUE);
        image.learnNoOtherFields();
      }
    } else if (effect instanceof KeyEffect.SizeRead read) {
      observeSize(read.size(), MAX_SIZE);
    } else if (effect instanceof KeyEffect.ListRead read) {
      for (int offset = 0; offset < read.elements().size(); offset++) {
        observeListElement(read.index() + offset, read.elements().get(offset));
      }
    } else if (effect instanceof KeyEffect.ListPush push) {
      (push.head() ? head : tail).pushedCount += push.elements().size();
      sizeDelta += push.elements().size();
      push.sizeAfter().ifPresent(size -> observeSize(size, MAX_INCIDENTAL_SIZE));
    } else if (effect instanceof KeyEffect.ListPop pop) {
      applyPop(pop);
    }
  }

  private void applyFieldAccess(Bytes field, KeyEffect.CellAccess access) {
    observeField(field, access.before());
    if (access.type().isWrite()) {
      Cell before =
          access.before().equals(Cell.UNKNOWN) && !writtenFields.containsKey(field)
              ? image.getField(field)
              : access.before();
      sizeDeltaKnown &= !before.equals(Cell.UNKNOWN) && !access.after().equals(Cell.UNKNOWN);
      sizeDelta += (access.after().isPresent() ? 1 : 0) - (before.isPresent() ? 1 : 0);
      ttlWritten |= !access.after().isPresent();
      writtenFields.computeIfAbsent(field, unused -> new HashSet<>()).add(access.after());
    }
  }

  private void applyPop(KeyEffect.ListPop pop) {
    observeListElement(pop.head() ? 0 : -1, pop.element());
    ListEnd near = pop.head() ? head : tail;
    ListEnd far = pop.head() ? tail : head;
    sizeDelta--;
    ttlWritten = true;
    if (near.pushedCount > 0) {
      near.pushedCount--;
    } else if (far.pushedCount == 0 || image.getSize() > near.poppedCount + far.poppedCount) {
      near.poppedCount++;
    } else {
      far.pushedCount--;
      closed = image.getSize() < 0;
    }
  }

  private void observeValue(Cell observed) {
    if (!writtenValues.isEmpty()) {
      if (isForeign(observed, writtenValues)) {
        image.learnValue(observed);
      }
    } else if (observed.equals(Cell.ABSENT)) {
      observeSize(0, MAX_SIZE);
    } else if (observed.isExact()) {
      image.learnValue(observed);
    } else if (observed.isPresent() && sizeDeltaKnown) {
      image.learnMinimumSize(1 - sizeDelta);
    }
  }

  private void observeField(Bytes field, Cell observed) {
    Set<Cell> written = writtenFields.get(field);
    if (written == null || isForeign(observed, written)) {
      image.learnField(field, observed);
    }
  }

  void observeSizeBeforePush(long size) {
    image.learnType(KeyType.LIST);
    observeSize(size, MAX_INCIDENTAL_SIZE - 1);
  }

  private void observeSize(long size, long limit) {
    if (sizeDeltaKnown && size <= limit) {
      image.learnSize(size - sizeDelta);
    }
  }

  private void observeListElement(long index, Bytes element) {
    ListEnd near = index >= 0 ? head : tail;
    ListEnd far = index >= 0 ? tail : head;
    long distance = (index >= 0 ? index : -index - 1) - near.pushedCount + near.poppedCount;
    boolean beforeFarEnd =
        image.getSize() >= 0 ? distance < image.getSize() - far.poppedCount : far.pushedCount == 0;
    if (distance >= near.poppedCount && beforeFarEnd && distance < MAX_SIZE) {
      image.learnListElement(index >= 0 ? distance : -distance - 1, element);
    }
  }

  /**
   * Whether no recorded write explains {@code observed}. The read then preceded those writes at the
   * server, or saw an unrecorded writer; either way the value is not theirs.
   */
  private static boolean isForeign(Cell observed, Set<Cell> written) {
    boolean deletedCounter = written.contains(Cell.ABSENT) && observed.equals(Cell.ZERO);
    return observed.isExact()
        && !written.contains(observed)
        && !deletedCounter
        && written.stream().allMatch(Cell::isExact);
  }

  private static final class ListEnd {
    /** The recorded pushes that are still at this end. */
    long pushedCount;

    /** The initial elements that were popped from this end. */
    long poppedCount;
  }
}
