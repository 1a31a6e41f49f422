package io.raceproof.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.proxied.Ledger;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteCaptureTest {
  @Test
  void aDeepStackHasOneSiteWithAndWithoutABacktrace() {
    SiteCapture sites = new SiteCapture("ledger", SiteCapture.StackWeaver.NONE);
    Site entry = sites.getEntrySite("GET /tree");

    List<Site> captured =
        Stream.generate(() -> Ledger.callAtDepth(300, () -> sites.captureSite(entry, null, 0)))
            .limit(50)
            .toList();

    assertThat(captured).containsOnly(captured.get(0));
    assertThat(captured.get(0).frames()).hasSize(8);
  }

  @Test
  void anInterceptorsOperationBelongsToTheProxiedMethod() {
    SiteCapture sites = new SiteCapture("ledger", SiteCapture.StackWeaver.NONE);
    String method =
        new Ledger.$SpringCGLIB$$0()
            .addEntry(
                () ->
                    sites
                        .captureSite(sites.getEntrySite("POST /entries"), null, 0)
                        .frames()
                        .get(0)
                        .toString());

    assertThat(method).isEqualTo("com.example.proxied.Ledger.addEntry");
  }
}
