package io.raceproof.server.api;

import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingPage;
import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.replay.redact.CatalogSecrets;
import io.raceproof.replay.redact.OutputRedactor;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Redacts the proofs and reasons that a sandbox of an earlier release stored with secrets, each
 * time that they are read.
 */
public record RedactingFindingStore(FindingStore store, Supplier<Configuration> configuration)
    implements FindingStore {
  @Override
  public FindingPage listFindings(FindingQuery query) throws IOException {
    FindingPage page = store.listFindings(query);
    return new FindingPage(maskFindings(page.findings()), page.matchCount(), page.stateCounts());
  }

  @Override
  public FindingDetail getFinding(String id) throws IOException {
    FindingDetail detail = store.getFinding(id);
    Proof proof = detail.proof();
    return new FindingDetail(
        maskFindings(List.of(detail.finding())).get(0),
        proof == null || proof.redacted() ? proof : getBundle(id).proof().toDisplayForm(),
        maskFindings(detail.variants()),
        detail.sites(),
        detail.minimizing());
  }

  @Override
  public Bundle getBundle(String id) throws IOException {
    Bundle bundle = store.getBundle(id);
    return bundle.proof().redacted()
        ? bundle
        : new Bundle(
            maskFindings(List.of(bundle.finding())).get(0),
            bundle.candidate(),
            OutputRedactor.redactProof(
                CatalogSecrets.scanCatalog(configuration.get().services()),
                bundle.candidate(),
                bundle.proof()),
            bundle.replicatedServices());
  }

  @Override
  public void deleteFinding(String id) throws IOException {
    store.deleteFinding(id);
  }

  @Override
  public void deleteFindingOnce(String id, String requestId) throws IOException {
    store.deleteFindingOnce(id, requestId);
  }

  @Override
  public void retryFinding(String id) throws IOException {
    store.retryFinding(id);
  }

  private List<Finding> maskFindings(List<Finding> findings) {
    if (findings.isEmpty()) {
      return findings;
    }
    OutputRedactor redactor = OutputRedactor.createForStoredText(configuration.get().services());
    return findings.stream().map(finding -> redactor.maskRecord(finding, Finding.class)).toList();
  }
}
