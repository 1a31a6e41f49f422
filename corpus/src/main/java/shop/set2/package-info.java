/** Set 2: JSON documents, generated ids, timestamps, audit trails and detailed responses. */
package shop.set2;
