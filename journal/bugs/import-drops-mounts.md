# `catalog import` lost parts of ordinary manifests

- **Found:** by the model tester of rollouts. A trust store in `binaryData` and a variable from `resourceFieldRef` were dropped, a mounted script was not executable, and a replay read an image's file that a volume hides in production.
- **Cause:** An entry could only add text files to an image. A Secret's binary value was corrupted for the same reason.
- **Fix:** An entry has `binary_files` and `volumes`, every added file is executable, and the importer computes resource quantities as Kubernetes does.
  A volume hides the image's files only if the input has its content, since the image's defaults may otherwise be all that lets the service start.
- **Cost:** Nodes of an earlier release reject the two keys. An entry without them keeps its fingerprint, so the upgrade causes no reruns.
- **Tests:** `CatalogFilesTest`, `ContainerTest`.
