/** Collections for the request path, which the JDK lacks. */
package dev.lantern.common.collections;
