/** Labelled shop flows, the four services that run them, and their traffic driver and audit. */
package shop;
