package io.raceproof.sandbox.quiescence;

import java.util.ArrayList;
import java.util.List;

/**
 * The threads of a process, or the processes of a sandbox. Finds an instant at which all members
 * waited.
 *
 * <p>If every member in turn reports {@link Activity#NONE}, all were waiting when the first of
 * those checks began. The checks go round the list until that happens. A member that has run moves
 * to the front, so the next detection usually needs little more than one round. Not thread-safe.
 */
abstract class ScanGroup<M> {
  /** Bounds an attempt, so that members which keep waking each other cannot delay a timeout. */
  private static final int MAX_ROUND_COUNT = 4;

  final Scan scan;
  final List<M> members = new ArrayList<>();
  private long confirmedNewestId;

  ScanGroup(Scan scan) {
    this.scan = scan;
  }

  abstract Activity checkMember(M member);

  /** Makes {@link #members} equal to procfs's listing. */
  abstract void listMembers();

  final void invalidateListing() {
    confirmedNewestId = 0;
  }

  /** Returns {@link Activity#BUSY}, or else all members were waiting at once during the call. */
  final Activity checkAllMembers() {
    Activity activity = checkListedMembers();
    if (activity == Activity.BUSY
        || (confirmedNewestId != 0 && scan.readNewestId() == confirmedNewestId)) {
      return activity;
    }
    // The kernel allocates an id before procfs lists it, so only a listing during which no member
    // ran is complete.
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      long newestId = scan.readNewestId();
      listMembers();
      Activity sinceListing = checkListedMembers();
      if (sinceListing == Activity.NONE) {
        confirmedNewestId = newestId;
        return activity;
      }
      if (sinceListing == Activity.BUSY) {
        break;
      }
      activity = Activity.FINISHED;
    }
    return Activity.BUSY;
  }

  final void moveToFront(int index) {
    members.add(0, members.remove(index));
  }

  private Activity checkListedMembers() {
    int size = members.size();
    Activity result = Activity.NONE;
    for (int checkCount = 0, idleCount = 0; idleCount < size; checkCount++) {
      if (checkCount == MAX_ROUND_COUNT * size) {
        return Activity.BUSY;
      }
      int index = checkCount % size;
      Activity activity = checkMember(members.get(index));
      if (activity == Activity.NONE) {
        idleCount++;
        continue;
      }
      moveToFront(index);
      if (activity == Activity.BUSY) {
        return activity;
      }
      result = activity;
      idleCount = 0;
    }
    return result;
  }
}
