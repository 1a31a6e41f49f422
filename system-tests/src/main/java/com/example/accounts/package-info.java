/** A service with a known race, for the fault test. */
package com.example.accounts;
