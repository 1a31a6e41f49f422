/** Set 1: scalar values, numeric ids and minimal responses. */
package shop.set1;
