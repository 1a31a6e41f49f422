/** The four services that run a set of labelled flows, and their traffic driver and audit. */
package shop;
