/** Replaces secrets and personal data before they leave the service. */
package io.raceproof.redaction;
