/** A document model with text, Markdown and HTML renderers. */
package io.raceproof.server.document;
