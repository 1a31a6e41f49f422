package io.raceproof.agent.hook.startup;

import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Return;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/** Hides the agent's manifest, which the boot class path would put ahead of the service's. */
final class ManifestAdvice {
  private static final String LOADER = "jdk.internal.loader.BootLoader";
  private static final String AGENT_RESOURCE = "io/raceproof/agent/Premain.class";

  private ManifestAdvice() {}

  @After(type = LOADER, method = "findResource(Ljava/lang/String;)", optional = true)
  static @Nullable URL hideManifest(@Argument(0) String name, @Return @Nullable URL found) {
    return found != null && name.equals(JarFile.MANIFEST_NAME) && isAgentManifest(found)
        ? null
        : found;
  }

  @After(type = LOADER, method = "findResources(Ljava/lang/String;)", optional = true)
  static Enumeration<URL> hideListedManifest(
      @Argument(0) String name, @Return Enumeration<URL> found) {
    if (!name.equals(JarFile.MANIFEST_NAME)) {
      return found;
    }
    List<URL> others = new ArrayList<>();
    for (URL manifest : Collections.list(found)) {
      if (!isAgentManifest(manifest)) {
        others.add(manifest);
      }
    }
    return Collections.enumeration(others);
  }

  private static boolean isAgentManifest(URL manifest) {
    return String.valueOf(ClassLoader.getSystemResource(AGENT_RESOURCE))
        .equals(manifest.toString().replace(JarFile.MANIFEST_NAME, AGENT_RESOURCE));
  }
}
