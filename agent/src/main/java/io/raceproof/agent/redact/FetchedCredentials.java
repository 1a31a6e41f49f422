package io.raceproof.agent.redact;

import io.raceproof.agent.redact.EntryCredentials.Credential;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest credentials that were redacted outside any entry. A consumer's message is redacted
 * when it is fetched, and its delivery finds the message's credentials here. Thread-safe.
 */
final class FetchedCredentials {
  private static final int MAX_COUNT = 4096;

  private final Map<String, Credential> credentialsByToken = new LinkedHashMap<>();

  synchronized void addCredential(Credential credential) {
    credentialsByToken.remove(credential.token());
    credentialsByToken.put(credential.token(), credential);
    if (credentialsByToken.size() > MAX_COUNT) {
      credentialsByToken.remove(credentialsByToken.keySet().iterator().next());
    }
  }

  synchronized @Nullable Credential findCredential(String token) {
    return credentialsByToken.get(token);
  }
}
