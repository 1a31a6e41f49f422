/** Kernel namespaces and resource limits. */
package io.raceproof.sandbox.isolation;
