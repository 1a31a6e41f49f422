/** The services of a deep checkout with a known race, for the fault test. */
package com.example.checkout;
