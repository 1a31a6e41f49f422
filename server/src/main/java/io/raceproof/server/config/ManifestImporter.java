package io.raceproof.server.config;

import io.raceproof.images.ImageNames;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.image.ImageName;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * Turns the workloads of Kubernetes manifests into catalog entries.
 *
 * @param ownerLabels the first of these that a workload, its pods or its namespace has names the
 *     owner
 */
public record ManifestImporter(
    List<String> ownerLabels, boolean copiesSecrets, Consumer<String> warnings) {
  /** The label for which the Helm chart attaches the agent. Its value is the service's name. */
  private static final String SERVICE_LABEL = "raceproof.io/service";

  private static final Set<String> TEMPLATE_KINDS =
      Set.of(
          "Deployment",
          "StatefulSet",
          "DaemonSet",
          "ReplicaSet",
          "Job",
          "Rollout",
          "DeploymentConfig");
  private static final Pattern SIDECAR_NAME =
      Pattern.compile(".*(proxy|envoy|sidecar|exporter|fluent|vault-agent|otel-collector).*");
  private static final Pattern SERVICE_PROPERTY =
      Pattern.compile("-D(?:raceproof\\.service|otel\\.service\\.name)=([^\\s\"']+)");
  private static final Pattern AGENT_OPTION =
      Pattern.compile("-(?:javaagent|agentpath):([^\\s=\"']+)[^\\s\"']*");

  /** Returns a configuration file. Throws {@link IllegalArgumentException}. */
  public String importFiles(List<Path> files) {
    KubernetesObjects objects = new KubernetesObjects(files);
    Map<String, Map<String, Object>> services = new LinkedHashMap<>();
    Set<String> messages = new LinkedHashSet<>();
    for (YamlValue workload : objects.listObjects()) {
      String subject =
          KubernetesObjects.getKind(workload) + " " + KubernetesObjects.getName(workload) + " ";
      findPod(workload)
          .ifPresent(
              pod ->
                  addService(
                      new ContainerSettings.Scope(
                          objects,
                          workload,
                          pod,
                          copiesSecrets,
                          text -> messages.add(subject + text)),
                      services));
    }
    if (services.isEmpty()) {
      throw new IllegalArgumentException(
          "the input has no Deployment, StatefulSet or other workload with a container");
    }
    messages.forEach(warnings);
    DumperOptions options = new DumperOptions();
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
    options.setSplitLines(false);
    return new Yaml(options).dump(Map.of("services", services));
  }

  /** A controller's ReplicaSets, Jobs and pods repeat its template. */
  private static Optional<YamlValue> findPod(YamlValue object) {
    String kind = KubernetesObjects.getKind(object);
    if (Set.of("Pod", "ReplicaSet", "Job").contains(kind)
        && !object.listItems("metadata", "ownerReferences").isEmpty()) {
      return Optional.empty();
    }
    return switch (kind) {
      case "Pod" -> Optional.of(object);
      case "CronJob" -> object.findPath("spec", "jobTemplate", "spec", "template");
      default ->
          TEMPLATE_KINDS.contains(kind) ? object.findPath("spec", "template") : Optional.empty();
    };
  }

  private void addService(
      ContainerSettings.Scope scope, Map<String, Map<String, Object>> services) {
    YamlValue container = selectContainer(scope);
    ContainerSettings settings = new ContainerSettings(scope, container);
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("image", formatImage(scope, container, settings));
    findOwner(scope).ifPresent(owner -> entry.put("owner", owner));
    findPort(container).ifPresent(port -> entry.put("port", port));
    container.findText("workingDir").ifPresent(path -> entry.put("working_directory", path));
    for (String field : List.of("command", "args")) {
      List<String> arguments =
          settings.listArguments(field).stream()
              .filter(
                  argument ->
                      argument.isEmpty() || !removeMountedAgents(argument, settings).isEmpty())
              .map(argument -> removeMountedAgents(argument, settings))
              .toList();
      if (!arguments.isEmpty()) {
        entry.put(field, arguments);
      }
    }
    Map<String, String> environment = new LinkedHashMap<>(settings.getEnvironment());
    environment
        .keySet()
        .removeIf(name -> name.startsWith("RACEPROOF_") && !name.equals("RACEPROOF_REDACT_FIELDS"));
    environment.replaceAll((name, value) -> removeMountedAgents(value, settings));
    putUnlessEmpty(entry, "env", environment);
    putMounts(entry, settings.readMounts());
    String service = getServiceName(scope, settings);
    if (services.putIfAbsent(service, entry) != null) {
      scope
          .warnings()
          .accept("is skipped, because an earlier workload is also the service " + service);
    }
  }

  private static void putMounts(Map<String, Object> entry, ContainerSettings.Mounts mounts) {
    Map<String, String> texts = new LinkedHashMap<>();
    Map<String, String> binaries = new LinkedHashMap<>();
    mounts
        .files()
        .forEach(
            (path, content) -> {
              String text = ContainerSettings.decodeText(content);
              if (Bytes.ofUtf8(text).equals(content)) {
                texts.put(path, text);
              } else {
                binaries.put(path, Base64.getEncoder().encodeToString(content.unwrap()));
              }
            });
    putUnlessEmpty(entry, "files", texts);
    putUnlessEmpty(entry, "binary_files", binaries);
    if (!mounts.volumes().isEmpty()) {
      entry.put("volumes", List.copyOf(mounts.volumes()));
    }
  }

  private static void putUnlessEmpty(
      Map<String, Object> entry, String key, Map<String, String> values) {
    if (!values.isEmpty()) {
      entry.put(key, values);
    }
  }

  private static YamlValue selectContainer(ContainerSettings.Scope scope) {
    List<YamlValue> containers = scope.pod().listItems("spec", "containers");
    Optional<String> defaultName =
        scope.pod().findText("metadata", "annotations", "kubectl.kubernetes.io/default-container");
    return Stream.of(
            containers.stream()
                .filter(
                    container ->
                        container.listItems("env").stream()
                            .anyMatch(
                                variable ->
                                    variable.findText("name").orElse("").startsWith("RACEPROOF_"))),
            containers.stream()
                .filter(
                    container ->
                        defaultName.isPresent() && container.findText("name").equals(defaultName)),
            containers.stream()
                .filter(
                    container ->
                        !SIDECAR_NAME.matcher(container.findText("name").orElse("")).matches()),
            containers.stream())
        .flatMap(candidates -> candidates)
        .findFirst()
        .orElseThrow(() -> scope.pod().createError("the pod has no container"));
  }

  /** An entry without a tag follows the images that its instances report. */
  private static String formatImage(
      ContainerSettings.Scope scope, YamlValue container, ContainerSettings settings) {
    YamlValue image =
        container
            .findPath("image")
            .orElseThrow(() -> container.createError("required key 'image' is missing"));
    String text = image.asText();
    ImageName name;
    try {
      name = ImageNames.parseName(text, Path.of("").toAbsolutePath());
    } catch (IllegalArgumentException e) {
      throw image.createError(String.valueOf(e.getMessage()));
    }
    boolean reportsImage =
        scope.pod().findText("metadata", "labels", SERVICE_LABEL).isPresent()
            || settings.getEnvironment().containsKey("RACEPROOF_IMAGE");
    return reportsImage ? name.repository() : text;
  }

  /** Follows the agent's order of settings. */
  private static String getServiceName(ContainerSettings.Scope scope, ContainerSettings settings) {
    Map<String, String> environment = settings.getEnvironment();
    List<Matcher> properties =
        Stream.of(
                settings.listArguments("command"),
                settings.listArguments("args"),
                environment.values())
            .flatMap(Collection::stream)
            .map(SERVICE_PROPERTY::matcher)
            .filter(Matcher::find)
            .toList();
    return properties.stream()
        .filter(match -> match.group().startsWith("-Draceproof"))
        .map(match -> match.group(1))
        .findFirst()
        .or(() -> Optional.ofNullable(environment.get("RACEPROOF_SERVICE")))
        .or(() -> scope.pod().findText("metadata", "labels", SERVICE_LABEL))
        .or(() -> properties.stream().map(match -> match.group(1)).findFirst())
        .or(() -> Optional.ofNullable(environment.get("OTEL_SERVICE_NAME")))
        .or(() -> scope.workload().findText("metadata", "name"))
        .filter(name -> !name.isBlank())
        .orElseThrow(() -> scope.workload().createError("the workload has no name"));
  }

  private Optional<String> findOwner(ContainerSettings.Scope scope) {
    Optional<YamlValue> namespace =
        scope
            .objects()
            .findObject("Namespace", "", KubernetesObjects.getNamespace(scope.workload()));
    return Stream.concat(Stream.of(scope.workload(), scope.pod()), namespace.stream())
        .flatMap(
            object ->
                ownerLabels.stream()
                    .flatMap(label -> object.findText("metadata", "labels", label).stream()))
        .filter(owner -> !owner.isBlank())
        .findFirst();
  }

  /** Without a clear choice, the sandbox detects the ports. */
  private static Optional<Integer> findPort(YamlValue container) {
    List<YamlValue> ports = container.listItems("ports");
    return ports.stream()
        .filter(port -> ports.size() == 1 || port.findText("name").orElse("").equals("http"))
        .flatMap(port -> port.findPath("containerPort").stream())
        .map(port -> port.asInteger(1, 65535))
        .findFirst();
  }

  /** An agent on a volume is not in the image, and a JVM does not start without its agents. */
  private static String removeMountedAgents(String text, ContainerSettings settings) {
    return AGENT_OPTION
        .matcher(text)
        .replaceAll(
            option ->
                settings.listMountPaths().stream()
                        .anyMatch(mount -> Path.of(option.group(1)).startsWith(mount))
                    ? ""
                    : Matcher.quoteReplacement(option.group()));
  }
}
