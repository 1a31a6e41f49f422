package io.raceproof.faulttest.cluster;

import io.raceproof.faulttest.disk.DiskSpeed;
import io.raceproof.faulttest.disk.NodeDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One {@code raceproof node} on its own virtual host and disk. Confined to the thread that injects
 * faults.
 */
public final class NodeProcess extends ManagedProcess {
  private static final String DISK_SIZE = "8g";
  private static final String JVM_OPTIONS =
      "-Xmx512m -XX:-UsePerfData -XX:+UseSerialGC --add-opens=java.base/java.io=ALL-UNNAMED";

  private final VirtualNetwork.Host host;
  private final Path directory;
  private List<String> options;
  private final NodeDisk disk;
  private Release release = Release.getCurrent();

  /** Mounts the node's disk, but does not start the node. */
  NodeProcess(String id, VirtualNetwork.Host host, Path directory, List<String> options)
      throws IOException {
    super(id, directory);
    this.host = host;
    this.directory = directory;
    this.options = options;
    disk = new NodeDisk(directory.resolve(id));
    Files.createDirectories(disk.getDataDirectory());
    Commands.runProgram(
        "mount", "-t", "tmpfs", "-o", "size=" + DISK_SIZE, id, disk.getDataDirectory());
    disk.writeSpeed(DiskSpeed.NORMAL);
  }

  public String getAddress() {
    return host.address();
  }

  VirtualNetwork.Host getHost() {
    return host;
  }

  public NodeDisk getDisk() {
    return disk;
  }

  public List<String> getOptions() {
    return options;
  }

  /** Takes effect at the next start. */
  public void setOptions(List<String> newOptions) {
    options = newOptions;
  }

  /** Takes effect at the next start. */
  public void setRelease(Release newRelease) {
    release = newRelease;
  }

  /** Shrinks the file system to its content, so that the kernel fails further allocations. */
  public void fillDisk() throws IOException {
    File mountPoint = disk.getDataDirectory().toFile();
    pauseProcess();
    resizeDisk(Long.toString(mountPoint.getTotalSpace() - mountPoint.getFreeSpace() + 1));
    resumeProcess();
  }

  public void freeDisk() throws IOException {
    resizeDisk(DISK_SIZE);
  }

  @Override
  protected ProcessBuilder prepareProcess() throws IOException {
    disk.flushCache();
    ProcessBuilder builder =
        Commands.buildProcess(
            host.getCommandPrefix(),
            release.getScript(),
            "node",
            "--id=" + getId(),
            "--host=" + host.address(),
            "--data-dir=" + disk.getDataDirectory(),
            options);
    Path diskAgentJar =
        Release.getCurrent().root().resolve("system-tests/target/raceproof-system-tests.jar");
    builder.environment().put("RACEPROOF_HOME", directory.toString());
    builder
        .environment()
        .merge(
            "RACEPROOF_JAVA_OPTS",
            JVM_OPTIONS + " -javaagent:" + diskAgentJar + "=" + disk.root(),
            (inherited, own) -> own + " " + inherited);
    return builder;
  }

  private void resizeDisk(String size) throws IOException {
    Commands.runProgram(
        "mount", "--options-mode", "ignore", "-o", "remount,size=" + size, disk.getDataDirectory());
  }
}
