package io.raceproof.agent.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.agent.redact.EntryCredentials.Credential;
import io.raceproof.payload.format.Ascii;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The latest credentials that were redacted outside any entry. A consumer's message is redacted
 * when it is fetched, and its delivery finds the message's credentials here. Thread-safe.
 */
final class FetchedCredentials {
  private static final int MAX_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 192;
  private static final Pattern PUNCTUATION = Pattern.compile("[^A-Za-z0-9]+");

  private final Map<String, Credential> credentialsByWord = new LinkedHashMap<>();
  private int sizeBytes;

  synchronized void addCredential(Credential credential) {
    String word =
        PUNCTUATION
            .splitAsStream(credential.token())
            .filter(candidate -> !credential.secret().contains(candidate))
            .max(Comparator.comparingInt(String::length))
            .orElse("");
    removeCredential(word);
    credentialsByWord.put(word, credential);
    sizeBytes += estimateBytes(credential);
    while (sizeBytes > MAX_BYTES) {
      removeCredential(credentialsByWord.keySet().iterator().next());
    }
  }

  /** Returns the credentials whose tokens occur in {@code message}, found by their longest word. */
  synchronized Set<Credential> findCredentials(byte[] message) {
    Set<Credential> found = new LinkedHashSet<>();
    for (int start = 0; start < message.length && sizeBytes > 0; start++) {
      int end = Ascii.skipAlphanumeric(message, start, message.length, "");
      // A length byte before the token may look like a letter or digit.
      for (int index = start; index < Math.min(start + 2, end); index++) {
        String word = new String(message, index, end - index, ISO_8859_1);
        Credential credential = credentialsByWord.get(word);
        int tokenStart = credential == null ? -1 : index - credential.token().indexOf(word);
        if (credential != null
            && tokenStart >= 0
            && Ascii.hasPrefix(message, tokenStart, message.length, credential.token())) {
          found.add(credential);
        }
      }
      start = end;
    }
    return found;
  }

  private void removeCredential(String word) {
    Credential removed = credentialsByWord.remove(word);
    sizeBytes -= removed == null ? 0 : estimateBytes(removed);
  }

  private static int estimateBytes(Credential credential) {
    return OVERHEAD_BYTES + 3 * credential.token().length();
  }
}
