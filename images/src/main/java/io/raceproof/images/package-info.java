/** Pulls, verifies, unpacks and caches container images, without a container engine. */
package io.raceproof.images;
