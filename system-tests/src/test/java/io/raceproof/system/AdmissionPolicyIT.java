package io.raceproof.system;

import static io.raceproof.stores.sql.server.ServerProcess.findProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A real API server admits each labelled pod, with the whole injection or with none of it. */
class AdmissionPolicyIT extends ServiceFixture {
  private static final String AGENT_OPTION = "-javaagent:/raceproof/agent/raceproof-agent.jar";
  private static final String SOURCE = "valueFrom: {configMapKeyRef: {name: jvm, key: options}}";

  private final Path deployDirectory = Release.getCurrent().root().resolve("deploy");

  @Test
  void neverMakesTheApiServerRefuseAPod() throws Exception {
    assumeTrue(
        Stream.of("etcd", "kube-apiserver", "kubectl", "helm")
            .allMatch(name -> findProgram(name).isPresent()));
    startApiServer();
    installPolicy();

    assertInjected("env: [{name: JAVA_TOOL_OPTIONS, value: ''}]", AGENT_OPTION);
    assertInjected(
        "env: [{name: JAVA_TOOL_OPTIONS, value: -Da}, {name: JAVA_TOOL_OPTIONS, value: -Db}]",
        AGENT_OPTION + " -Db");
    assertInjected("env: [{name: RACEPROOF_SERVICE, " + SOURCE + "}]", AGENT_OPTION);
    assertInjected(
        "ports: [{name: a, containerPort: 80}, {name: b, containerPort: 80}]", AGENT_OPTION);
    assertSkipped("", "env: [{name: JAVA_TOOL_OPTIONS, " + SOURCE + "}]");
    assertSkipped("os: {name: windows},", "");
    assertSkipped(
        "volumes: [{name: own, emptyDir: {}}],",
        "volumeMounts: [{name: own, mountPath: /raceproof/credentials}]");
    assertThat(
            createPod("securityContext: {runAsUser: 0},", "")
                .at("/spec/initContainers/0/securityContext/runAsNonRoot")
                .asBoolean(true))
        .isFalse();

    addQuota();
    String resources =
        "resources: {requests: {cpu: 1, memory: 1Gi}, limits: {cpu: 1, memory: 1Gi}}";
    assertThat(assertInjected(resources, AGENT_OPTION).at("/status/qosClass").asText())
        .isEqualTo("Guaranteed");
    assertThat(createPatchedPod(resources).at("/spec/initContainers")).hasSize(1);
  }

  @Override
  protected List<Object> listArguments() {
    return List.of();
  }

  private JsonNode assertInjected(String containerFields, String expectedOptions)
      throws IOException {
    JsonNode pod = createPod("", containerFields);
    Map<String, String> variables = new HashMap<>();
    pod.at("/spec/containers/0/env")
        .forEach(
            variable ->
                variables.put(variable.path("name").asText(), variable.path("value").asText()));
    assertThat(variables)
        .containsEntry("JAVA_TOOL_OPTIONS", expectedOptions)
        .containsEntry("RACEPROOF_SERVICE", "cards")
        .containsEntry("RACEPROOF_IMAGE", "shop/cards:1")
        .containsKeys("RACEPROOF_COLLECTORS", "RACEPROOF_CREDENTIALS");
    assertThat(pod.at("/spec/initContainers/0/name").asText()).isEqualTo("raceproof-agent");
    return pod;
  }

  private void assertSkipped(String podFields, String containerFields) throws IOException {
    assertThat(createPod(podFields, containerFields).path("spec").toString())
        .doesNotContain("raceproof-agent");
  }

  private JsonNode createPod(String podFields, String containerFields) throws IOException {
    return createObject(
        "apiVersion: v1\nkind: Pod\n"
            + formatTemplate(podFields, containerFields).replace(", spec:", "\nspec:"),
        "server");
  }

  private JsonNode createPatchedPod(String containerFields) throws IOException {
    createObject(
        "apiVersion: apps/v1\nkind: Deployment\nmetadata: {name: cards}\nspec: {selector: {matchLabels: {app: cards}}, template: {"
            + formatTemplate("", containerFields)
            + "}}",
        "none");
    ObjectNode pod =
        (ObjectNode)
            Json.MAPPER
                .readTree(
                    runKubectl(
                        "patch",
                        "deployment",
                        "cards",
                        "--output=json",
                        "--patch-file",
                        deployDirectory.resolve("agent-patch.yaml")))
                .at("/spec/template");
    return createObject(pod.put("apiVersion", "v1").put("kind", "Pod").toString(), "server");
  }

  private static String formatTemplate(String podFields, String containerFields) {
    return "metadata: {name: cards, labels: {app: cards, raceproof.io/service: cards}}, spec: {%s containers: [{name: app, image: 'shop/cards:1', %s}]}"
        .formatted(podFields, containerFields);
  }

  /** No controller runs, so the test writes the quota's status. */
  private void addQuota() throws IOException {
    runKubectl("create", "quota", "team", "--hard=limits.memory=100Gi");
    runKubectl(
        "patch",
        "quota",
        "team",
        "--subresource=status",
        "--type=merge",
        "--patch={\"status\": {\"hard\": {\"limits.memory\": \"100Gi\"}, \"used\": {\"limits.memory\": \"0\"}}}");
    awaitWhileRunning()
        .until(
            () -> {
              try {
                createPod("", "");
                return false;
              } catch (AssertionError refusal) {
                return refusal.getMessage().contains("must specify limits.memory");
              }
            });
  }

  private void installPolicy() throws IOException {
    assertThat(
            runProcess(
                "helm",
                "helm",
                "template",
                "raceproof",
                deployDirectory.resolve("chart"),
                "--set=agent.injection=true",
                "--output-dir=" + directory))
        .isZero();
    runKubectl(
        "create", "--filename", directory.resolve("raceproof/templates/agent-injection.yaml"));
    awaitWhileRunning().untilAsserted(() -> assertInjected("", AGENT_OPTION));
  }

  private void startApiServer() throws IOException, GeneralSecurityException {
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Path keyFile =
        Files.writeString(
            directory.resolve("account.key"),
            "-----BEGIN PRIVATE KEY-----\n"
                + Base64.getMimeEncoder().encodeToString(key)
                + "\n-----END PRIVATE KEY-----\n");
    String etcdUrl = "http://127.0.0.1:" + (servicePort + 1);
    startProcess(
        "etcd",
        "etcd",
        "--data-dir=" + directory.resolve("etcd"),
        "--unsafe-no-fsync",
        "--listen-client-urls=" + etcdUrl,
        "--advertise-client-urls=" + etcdUrl,
        "--listen-peer-urls=http://127.0.0.1:" + (servicePort + 2));
    waitForPort(servicePort + 1);
    startProcess(
        "kube-apiserver",
        "kube-apiserver",
        "--etcd-servers=" + etcdUrl,
        "--bind-address=127.0.0.1",
        "--advertise-address=127.0.0.1",
        "--endpoint-reconciler-type=none",
        "--secure-port=" + servicePort,
        "--cert-dir=" + directory,
        "--token-auth-file="
            + Files.writeString(directory.resolve("tokens.csv"), "test,admin,1,system:masters\n"),
        "--authorization-mode=RBAC",
        "--disable-admission-plugins=ServiceAccount",
        "--service-account-key-file=" + keyFile,
        "--service-account-signing-key-file=" + keyFile,
        "--service-account-issuer=test",
        "--service-cluster-ip-range=10.96.0.0/24",
        "--feature-gates=MutatingAdmissionPolicy=true",
        "--runtime-config=admissionregistration.k8s.io/v1beta1=true");
    awaitWhileRunning().untilAsserted(() -> runKubectl("get", "--raw=/readyz"));
  }

  private JsonNode createObject(String manifest, String dryRun) throws IOException {
    return Json.MAPPER.readTree(
        runKubectl(
            "create",
            "--output=json",
            "--validate=false",
            "--filename",
            Files.writeString(directory.resolve("object.yaml"), manifest),
            "--dry-run=" + dryRun));
  }

  private String runKubectl(Object... arguments) throws IOException {
    Path output = directory.resolve("kubectl.out");
    Path errors = directory.resolve("kubectl.err");
    Process process =
        Commands.buildProcess(
                "kubectl",
                "--kubeconfig=/dev/null",
                "--server=https://127.0.0.1:" + servicePort,
                "--token=test",
                "--namespace=default",
                "--certificate-authority=" + directory.resolve("apiserver.crt"),
                "--cache-dir=" + directory.resolve("cache"),
                List.of(arguments))
            .redirectErrorStream(false)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    assertThat(Commands.awaitExit(process)).as("%s", Files.readString(errors)).isZero();
    return Files.readString(output);
  }
}
