package io.raceproof.server.config;

import io.raceproof.protocol.codec.Bytes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The environment and the files that Kubernetes would give one container of a pod template. */
final class ContainerSettings {
  /** Long enough for a signing key. Private stores accept any password. */
  static final String SECRET_PLACEHOLDER = "placeholder".repeat(4);

  private static final Pattern REFERENCE = Pattern.compile("\\$\\$|\\$\\(([^)]+)\\)");
  private static final Pattern METADATA_FIELD =
      Pattern.compile("metadata\\.(labels|annotations)\\['(.+)']");
  private static final int MAX_VALUE_LENGTH = 1 << 20;

  private final Scope scope;
  private final YamlValue container;
  private final Map<String, String> environment = new LinkedHashMap<>();

  /** What the containers of one {@code workload} share. */
  record Scope(
      KubernetesObjects objects,
      YamlValue workload,
      YamlValue pod,
      boolean copiesSecrets,
      Consumer<String> warnings) {}

  ContainerSettings(Scope scope, YamlValue container) {
    this.scope = scope;
    this.container = container;
    for (YamlValue source : container.listItems("envFrom")) {
      String prefix = source.findText("prefix").orElse("");
      source
          .findText("configMapRef", "name")
          .ifPresent(
              name ->
                  readData("ConfigMap", name)
                      .forEach((key, value) -> environment.put(prefix + key, decodeText(value))));
      source
          .findText("secretRef", "name")
          .ifPresent(
              name ->
                  readData("Secret", name)
                      .forEach((key, value) -> environment.put(prefix + key, decodeText(value))));
    }
    for (YamlValue variable : container.listItems("env")) {
      String name =
          variable
              .findText("name")
              .orElseThrow(() -> variable.createError("required key 'name' is missing"));
      Optional<YamlValue> source = variable.findPath("valueFrom");
      (source.isPresent()
              ? resolveSource(source.get())
              : Optional.of(variable.findPath("value").map(this::expandReferences).orElse("")))
          .ifPresent(value -> environment.put(name, value));
    }
  }

  Map<String, String> getEnvironment() {
    return environment;
  }

  /** {@code field} is {@code command} or {@code args}. */
  List<String> listArguments(String field) {
    return container.listItems(field).stream().map(this::expandReferences).toList();
  }

  List<String> listMountPaths() {
    return container.listItems("volumeMounts").stream()
        .flatMap(mount -> mount.findText("mountPath").stream())
        .toList();
  }

  /**
   * The mounted entries of ConfigMaps and Secrets.
   *
   * @param files by path
   * @param volumes the directories in which they replace the image's files
   */
  record Mounts(Map<String, Bytes> files, Set<String> volumes) {}

  Mounts readMounts() {
    Mounts mounts = new Mounts(new LinkedHashMap<>(), new LinkedHashSet<>());
    for (YamlValue mount : container.listItems("volumeMounts")) {
      String mountPath = mount.findText("mountPath").orElse("").replaceFirst("/+$", "");
      String subPath = mount.findText("subPath").orElse("");
      scope.pod.listItems("spec", "volumes").stream()
          .filter(
              volume ->
                  volume.findText("name").equals(mount.findText("name"))
                      && !mountPath.contains("raceproof"))
          .flatMap(volume -> readVolume(volume).entrySet().stream())
          .filter(file -> subPath.isEmpty() || (file.getKey() + "/").startsWith(subPath + "/"))
          .forEach(
              file -> {
                String suffix =
                    (subPath.isEmpty() ? "/" : "") + file.getKey().substring(subPath.length());
                mounts.files.put(mountPath + suffix, file.getValue());
                if (!suffix.isEmpty() && !mountPath.isEmpty()) {
                  mounts.volumes.add(mountPath);
                }
              });
    }
    return mounts;
  }

  static String decodeText(Bytes content) {
    return new String(content.unwrap(), StandardCharsets.UTF_8);
  }

  private Map<String, Bytes> readVolume(YamlValue volume) {
    Map<String, Bytes> files = new LinkedHashMap<>();
    List<YamlValue> projected = volume.listItems("projected", "sources");
    for (YamlValue source : projected.isEmpty() ? List.of(volume) : projected) {
      source
          .findPath("configMap")
          .ifPresent(reference -> files.putAll(selectItems("ConfigMap", reference)));
      source
          .findPath("secret")
          .ifPresent(reference -> files.putAll(selectItems("Secret", reference)));
    }
    return files;
  }

  private Map<String, Bytes> selectItems(String kind, YamlValue reference) {
    Map<String, Bytes> data =
        readData(
            kind, reference.findText("name").or(() -> reference.findText("secretName")).orElse(""));
    Map<String, Bytes> selected = new LinkedHashMap<>();
    for (YamlValue item : reference.listItems("items")) {
      item.findText("key")
          .map(data::get)
          .ifPresent(content -> selected.put(item.findText("path").orElse(""), content));
    }
    return reference.listItems("items").isEmpty() ? data : selected;
  }

  private Optional<String> resolveSource(YamlValue source) {
    Optional<String> secret =
        source
            .findPath("secretKeyRef")
            .map(reference -> readKey("Secret", reference).orElse(SECRET_PLACEHOLDER));
    return secret
        .or(
            () ->
                source
                    .findPath("configMapKeyRef")
                    .flatMap(reference -> readKey("ConfigMap", reference)))
        .or(() -> source.findText("fieldRef", "fieldPath").map(this::readPodField))
        .or(() -> source.findPath("resourceFieldRef").map(this::readResourceField));
  }

  /** Kubernetes divides the quantity and rounds it up. An absent request equals its limit. */
  private String readResourceField(YamlValue reference) {
    String field = reference.findText("resource").orElse("");
    String resource = field.substring(field.indexOf('.') + 1);
    YamlValue owner =
        scope.pod.listItems("spec", "containers").stream()
            .filter(other -> other.findText("name").equals(reference.findText("containerName")))
            .findFirst()
            .orElse(container);
    boolean request = field.startsWith("requests.");
    BigDecimal quantity =
        owner
            .findPath("resources", "requests", resource)
            .filter(unused -> request)
            .or(() -> owner.findPath("resources", "limits", resource))
            .map(Quantities::parseQuantity)
            .orElseGet(() -> request ? BigDecimal.ZERO : assumeLimit(resource));
    BigDecimal divisor =
        reference
            .findPath("divisor")
            .map(Quantities::parseQuantity)
            .filter(value -> value.signum() > 0)
            .orElse(BigDecimal.ONE);
    return quantity.divide(divisor, 0, RoundingMode.CEILING).toPlainString();
  }

  private BigDecimal assumeLimit(String resource) {
    boolean cpu = resource.equals("cpu");
    scope.warnings.accept(
        "has no limit for %s, so a variable assumes %s in place of its node's"
            .formatted(resource, cpu ? "1" : "1Gi"));
    return BigDecimal.valueOf(cpu ? 1 : 1 << 30);
  }

  private Optional<String> readKey(String kind, YamlValue reference) {
    return reference
        .findText("key")
        .map(readData(kind, reference.findText("name").orElse(""))::get)
        .map(ContainerSettings::decodeText);
  }

  /**
   * A rerun varies the values that differ between pods, and needs them to be neither empty nor the
   * workload's name.
   */
  private String readPodField(String path) {
    String podName = KubernetesObjects.getName(scope.workload) + "-0";
    Matcher metadata = METADATA_FIELD.matcher(path);
    if (metadata.matches()) {
      return scope
          .pod
          .findText("metadata", metadata.group(1), metadata.group(2))
          .orElseGet(
              () ->
                  switch (metadata.group(2)) {
                    case "apps.kubernetes.io/pod-index",
                        "batch.kubernetes.io/job-completion-index" ->
                        "0";
                    case "statefulset.kubernetes.io/pod-name" -> podName;
                    default -> "";
                  });
    }
    if (Set.of("metadata.name", "metadata.uid", "spec.nodeName").contains(path)) {
      return podName;
    }
    if (path.equals("metadata.namespace")) {
      return scope.workload.findText("metadata", "namespace").orElse("default");
    }
    return path.startsWith("status.") ? "127.0.0.1" : KubernetesObjects.getName(scope.workload);
  }

  private Map<String, Bytes> readData(String kind, String name) {
    Optional<YamlValue> object =
        scope.objects.findObject(kind, KubernetesObjects.getNamespace(scope.workload), name);
    Map<String, Bytes> data = object.map(KubernetesObjects::readData).orElseGet(LinkedHashMap::new);
    if (kind.equals("Secret") && !(scope.copiesSecrets && object.isPresent())) {
      data.replaceAll((key, value) -> Bytes.ofUtf8(SECRET_PLACEHOLDER));
      scope.warnings.accept(
          "has placeholders or nothing for the Secret "
              + name
              + "; set any address or key that it needs");
    } else if (object.isEmpty()) {
      scope.warnings.accept(
          "lacks the settings of the ConfigMap " + name + ", which is not in the input");
    }
    return data;
  }

  /** Kubernetes replaces {@code $(NAME)} by an earlier variable, and {@code $$} by {@code $}. */
  private String expandReferences(YamlValue value) {
    Matcher matcher = REFERENCE.matcher(value.asRawText());
    StringBuilder expanded = new StringBuilder();
    while (matcher.find()) {
      String replacement =
          matcher.group(1) == null
              ? "$"
              : Objects.requireNonNullElse(environment.get(matcher.group(1)), matcher.group());
      matcher.appendReplacement(expanded, Matcher.quoteReplacement(replacement));
      if (expanded.length() > MAX_VALUE_LENGTH) {
        throw value.createError("the value expands to over " + MAX_VALUE_LENGTH + " characters");
      }
    }
    return matcher.appendTail(expanded).toString();
  }
}
