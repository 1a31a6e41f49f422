/** Set 6: correct designs with non-serializable outcomes, and bugs behind partial fixes. */
package shop.set6;
