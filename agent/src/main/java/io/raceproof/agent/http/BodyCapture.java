package io.raceproof.agent.http;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Format;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.UnreadContent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies the first {@link #MAX_BYTES} of an HTTP body as it is transferred. A body past the memory
 * budget is dropped, and recorded as truncated. Thread-safe.
 */
public final class BodyCapture {
  /** The bound on a request body that the handler ignored and that is still recorded. */
  public static final int MAX_UNREAD_BYTES = 64 << 10;

  public static final int MAX_BYTES = 1 << 20;

  /** The capacity that the reservation of the exchange covers. */
  static final int UNRESERVED_BYTES = 512;

  /** Up to this capacity, that reservation grows, which costs less than an account of its own. */
  private static final int MAX_SMALL_BYTES = 2048;

  private final @Nullable Reservation exchangeReservation;
  private int coveredBytes = UNRESERVED_BYTES;
  private byte[] content = Bytes.EMPTY.unwrap();
  private int length;
  private int cleanLength = -1;
  private long expectedLength = -1;
  private boolean ended;
  private boolean overflowed;
  private boolean frozen;
  private @Nullable MemoryAccount account;
  private @Nullable Redaction redaction;

  public BodyCapture() {
    this(null);
  }

  BodyCapture(@Nullable Reservation exchangeReservation) {
    this.exchangeReservation = exchangeReservation;
  }

  /** Redacts a body whose format is not a content encoding. */
  public interface Redaction {
    /** Returns null if {@code content} must not be recorded. */
    byte @Nullable [] redactContent(byte[] content, Redactor redactor);
  }

  public synchronized void setRedaction(Redaction formatRedaction) {
    redaction = formatRedaction;
  }

  /** Sets the declared length, which makes the body complete without an end of stream. */
  public synchronized void expectLength(long declaredLength) {
    expectedLength = declaredLength;
  }

  public synchronized void append(byte[] source, int offset, int count) {
    int kept = reserveBytes(count);
    System.arraycopy(source, offset, content, length, kept);
    length += kept;
  }

  /** Copies the remaining bytes of {@code source} without consuming them. */
  public synchronized void append(ByteBuffer source) {
    int kept = reserveBytes(source.remaining());
    source.get(source.position(), content, length, kept);
    length += kept;
  }

  /** As {@link #append(ByteBuffer)}, for the parts of a composite buffer, which stay unmerged. */
  public void append(ByteBuffer[] parts) {
    for (ByteBuffer part : parts) {
      append(part);
    }
  }

  /** Appends the result of a read, where a negative {@code count} is the end of the stream. */
  public void appendRead(byte[] source, int offset, int count) {
    if (count < 0) {
      markEnd();
    } else {
      append(source, offset, count);
    }
  }

  public synchronized void markEnd() {
    ended = true;
  }

  /** Discards the content, because the body is transferred again. */
  public synchronized void reset() {
    discardContent();
    ended = false;
    overflowed = false;
    cleanLength = -1;
  }

  /**
   * Ends the growth and the reservation, because the event's queue now accounts for the content.
   */
  synchronized void freezeContent() {
    frozen = true;
    releaseAccount();
  }

  /** Frees the content, which leaves the body truncated. */
  public synchronized void discardContent() {
    content = Bytes.EMPTY.unwrap();
    length = 0;
    cleanLength = -1;
    overflowed = true;
    releaseAccount();
  }

  public synchronized boolean isComplete() {
    return !overflowed && (ended || length == expectedLength);
  }

  synchronized byte[] getContent() {
    content = length == content.length ? content : Arrays.copyOf(content, length);
    return content;
  }

  int estimateBytes() {
    return content.length;
  }

  /** Lets {@code redactor} learn the request's secrets. A body without any is not scanned again. */
  synchronized void redactIfComplete(HeaderCapture headers, Redactor redactor) {
    if (length > 0
        && isComplete()
        && toBody(headers, redactor, UnreadContent.REQUEST).content().unwrap() == content) {
      cleanLength = length;
    }
  }

  /**
   * Returns the redacted body of the message with {@code headers}.
   *
   * @param unread what the entry lacks if the service has handled bytes that cannot be inspected
   */
  synchronized HttpBody toBody(HeaderCapture headers, Redactor redactor, UnreadContent unread) {
    if (length == cleanLength && isComplete()) {
      return HttpBody.of(Bytes.wrap(getContent()));
    }
    String contentEncoding = headers.getContentEncoding();
    byte[] redacted =
        redaction != null
            ? redaction.redactContent(getContent(), redactor)
            : EncodedBodies.redact(getContent(), contentEncoding, redactor);
    if (redacted == null || (overflowed && !isOpaque(getContent()))) {
      redactor.getCredentials().markUnread(unread);
    }
    HttpBody.Capture capture =
        redacted != null && isComplete() ? HttpBody.Capture.COMPLETE : HttpBody.Capture.TRUNCATED;
    return new HttpBody(capture, redacted == null ? Bytes.EMPTY : Bytes.wrap(redacted));
  }

  /** Whether the body starts like an image or an archive, in which redaction finds no names. */
  private static boolean isOpaque(byte[] prefix) {
    return prefix.length == MAX_BYTES
        && Ascii.isBinary(prefix, 0, UNRESERVED_BYTES)
        && Format.detectFormat(prefix, 0, prefix.length) == null;
  }

  /** Whether fewer than {@code declaredLength} bytes were transferred. */
  synchronized boolean isShorterThan(long declaredLength) {
    return !overflowed && length < declaredLength;
  }

  private int reserveBytes(int count) {
    int kept = overflowed || frozen ? 0 : Math.min(count, MAX_BYTES - length);
    overflowed |= kept < count;
    if (length + kept > content.length) {
      // A declared length is trusted only as far as a stalled peer cannot waste much memory.
      long capacity = Math.max(2L * content.length, Math.min(expectedLength, MAX_UNREAD_BYTES));
      long limit =
          expectedLength >= length + kept ? Math.min(expectedLength, MAX_BYTES) : MAX_BYTES;
      int newCapacity = Math.max(length + kept, (int) Math.min(limit, capacity));
      if (!tryGrowContent(newCapacity)) {
        discardContent();
        return 0;
      }
    }
    return kept;
  }

  private boolean tryGrowContent(int capacity) {
    try {
      if (capacity > coveredBytes
          && capacity <= MAX_SMALL_BYTES
          && account == null
          && exchangeReservation != null
          && exchangeReservation.tryAddBytes(capacity - coveredBytes)) {
        coveredBytes = capacity;
      }
      if (capacity > coveredBytes) {
        account = account == null ? new MemoryAccount(this::discardContent) : account;
        if (!account.tryReserveOptionalBytes(capacity - Math.max(coveredBytes, content.length))) {
          AgentRuntime.getBackend().countUnwatched("agent", "body past the memory budget");
          return false;
        }
      }
      content = Arrays.copyOf(content, capacity);
      return true;
    } catch (OutOfMemoryError heapFull) {
      return false;
    }
  }

  private void releaseAccount() {
    if (account != null) {
      account.releaseAllBytes();
    }
  }
}
