/** Class data archives that shorten a service's start. */
package io.raceproof.sandbox.archive;
