/** Chooses the build that each process runs, and confines an image's process to its files. */
package io.raceproof.sandbox.build;
