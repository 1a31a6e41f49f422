package io.raceproof.server.config;

import java.util.LinkedHashMap;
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
                      .forEach((key, value) -> environment.put(prefix + key, value)));
      source
          .findText("secretRef", "name")
          .ifPresent(
              name ->
                  readData("Secret", name)
                      .forEach((key, value) -> environment.put(prefix + key, value)));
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

  /** Returns the mounted entries of ConfigMaps and Secrets, by path. */
  Map<String, String> listFiles() {
    Map<String, String> files = new LinkedHashMap<>();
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
              file ->
                  files.put(
                      mountPath
                          + (subPath.isEmpty() ? "/" : "")
                          + file.getKey().substring(subPath.length()),
                      file.getValue()));
    }
    return files;
  }

  private Map<String, String> readVolume(YamlValue volume) {
    Map<String, String> files = new LinkedHashMap<>();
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

  private Map<String, String> selectItems(String kind, YamlValue reference) {
    Map<String, String> data =
        readData(
            kind, reference.findText("name").or(() -> reference.findText("secretName")).orElse(""));
    Map<String, String> selected = new LinkedHashMap<>();
    for (YamlValue item : reference.listItems("items")) {
      item.findText("key")
          .map(data::get)
          .ifPresent(text -> selected.put(item.findText("path").orElse(""), text));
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
        .or(() -> source.findText("fieldRef", "fieldPath").map(this::readPodField));
  }

  private Optional<String> readKey(String kind, YamlValue reference) {
    return reference
        .findText("key")
        .map(readData(kind, reference.findText("name").orElse(""))::get);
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

  private Map<String, String> readData(String kind, String name) {
    Optional<YamlValue> object =
        scope.objects.findObject(kind, KubernetesObjects.getNamespace(scope.workload), name);
    Map<String, String> data =
        object.map(KubernetesObjects::readData).orElseGet(LinkedHashMap::new);
    if (kind.equals("Secret") && !(scope.copiesSecrets && object.isPresent())) {
      data.replaceAll((key, value) -> SECRET_PLACEHOLDER);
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
