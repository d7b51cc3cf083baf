package dev.lantern.acquirer.iso.dialect;

import java.time.ZoneId;
import java.util.Map;

/** The sections of a dialect that its templates refer to. */
record TemplateScope(YamlNode tables, Map<Variable, String> defaults, ZoneId timeZone) {}
