/** Max-min fair sharing among merchants or clients. Deterministic, and used on one thread. */
package dev.lantern.common.fairness;
