package io.raceproof.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.proxied.Ledger;
import org.junit.jupiter.api.Test;

class SiteCaptureTest {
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
