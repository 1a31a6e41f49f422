package io.raceproof.faulttest.cluster;

import io.raceproof.faulttest.disk.DiskSpeed;
import io.raceproof.faulttest.disk.NodeDisk;
import io.raceproof.server.rpc.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One {@code raceproof node} on its own virtual host and disk. Confined to the thread that injects
 * faults.
 */
public final class NodeProcess {
  private static final String DISK_SIZE = "8g";

  private final String id;
  private final String address;
  private final NodeDisk disk;
  private final ProcessBuilder builder;
  private Process process;

  /** Mounts the node's disk and starts the node. */
  NodeProcess(String id, String address, NodeDisk disk, ProcessBuilder builder) throws IOException {
    this.id = id;
    this.address = address;
    this.disk = disk;
    this.builder = builder;
    Files.createDirectories(disk.getDataDirectory());
    Commands.runProgram(
        "mount", "-t", "tmpfs", "-o", "size=" + DISK_SIZE, id, disk.getDataDirectory());
    disk.writeSpeed(DiskSpeed.NORMAL);
    process = launchProcess();
  }

  public String getId() {
    return id;
  }

  public String getAddress() {
    return address;
  }

  public NodeDisk getDisk() {
    return disk;
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  public void restartIfStopped() throws IOException {
    if (!isRunning()) {
      process = launchProcess();
    }
  }

  public void killProcess() {
    Commands.killProcess(process);
  }

  /** Sends SIGSTOP, and lets the system calls in progress end. */
  public void pauseProcess() throws IOException {
    sendSignal("STOP");
    Polling.sleepMillis(50);
  }

  public void resumeProcess() throws IOException {
    sendSignal("CONT");
  }

  private void sendSignal(String name) throws IOException {
    if (isRunning()) {
      Commands.runProgram("sh", "-c", "kill -s \"$0\" \"$1\"", name, process.pid());
    }
  }

  /** Shrinks the file system to its content, so that the kernel fails further allocations. */
  public void fillDisk() throws IOException {
    File directory = disk.getDataDirectory().toFile();
    pauseProcess();
    resizeDisk(Long.toString(directory.getTotalSpace() - directory.getFreeSpace() + 1));
    sendSignal("CONT");
  }

  public void freeDisk() throws IOException {
    resizeDisk(DISK_SIZE);
  }

  /** Returns the resident memory, or 0 if the node is not running. */
  public long readResidentBytes() throws IOException {
    return !isRunning()
        ? 0
        : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
  }

  private void resizeDisk(String size) throws IOException {
    Commands.runProgram(
        "mount", "--options-mode", "ignore", "-o", "remount,size=" + size, disk.getDataDirectory());
  }

  private Process launchProcess() throws IOException {
    disk.flushCache();
    return Commands.startProcess(builder, disk.root().resolveSibling(id + ".log"));
  }
}
