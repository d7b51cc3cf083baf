package dev.lantern.simulation;

/** What can happen in a {@link SettlementSchedule}. Each seed enables a subset. */
public enum SettlementFault {
  /** The faults of {@link FaultInjector}, for some seconds. */
  CLUSTER_FAULTS(30),
  /** An acquirer is down, drops responses, duplicates requests or refuses recovery calls. */
  OUTAGE(60),
  /** Such an outage starts at the next call of a random kind, and so in the middle of some work. */
  TRIGGERED_OUTAGE(40),
  /** A share of the calls of random kinds is rejected or answered with 5xx. */
  RANDOM_ERRORS(40),
  /** Calls about some transactions are refused until the end of the schedule. */
  PERMANENT_REJECTIONS(40),
  /** A terminal-capture acquirer leaves a line of a batch unsettled. */
  OMITTED_LINE(15),
  /** The operator adopts, voids and resubmits what the exceptions name. */
  OPERATOR_REMEDIES(60),
  /** One gateway of each site loses an acquirer or a store until the end of the schedule. */
  GATEWAY_LINK(25),
  /** More cancellations or captures arrive at once than the acquirer takes in a drain margin. */
  BACKLOG(10),
  /** The operator closes a batch in the middle of the day. */
  MANUAL_CLOSE(20),
  /** Every disk is lost, and the cluster is restored from an older archive. */
  RESTORE(20),
  /** An acquirer is added, given the weight 0, renamed or removed. */
  CONFIGURATION_CHANGE(15),
  /** The cluster starts with the format of the previous release. */
  UPGRADE(15),
  /** A terminal-capture acquirer never accepts the totals of its first batch. */
  REFUSED_BATCH(10),
  /** The active site loses an acquirer until after the cutoff. The standby may lose another. */
  SITE_LINK(25);

  private final int percent;

  SettlementFault(int percent) {
    this.percent = percent;
  }

  /** Returns the share of seeds that enable this fault. */
  int getPercent() {
    return percent;
  }
}
