/** Compares findings with the audit. */
package com.woodvale.score;
