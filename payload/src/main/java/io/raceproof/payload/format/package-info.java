/** Parsers that pass a document's names and values to a visitor, and encode its replacements. */
package io.raceproof.payload.format;
