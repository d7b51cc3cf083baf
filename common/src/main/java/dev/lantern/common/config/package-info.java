/**
 * The configuration file: {@link dev.lantern.common.config.ConfigurationFile} reads it into a
 * validated {@link dev.lantern.common.config.ClusterConfiguration}. See docs/configuration.md.
 */
package dev.lantern.common.config;
