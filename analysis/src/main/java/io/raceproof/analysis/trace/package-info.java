/** Exact order and whole bodies within one trace. */
package io.raceproof.analysis.trace;
