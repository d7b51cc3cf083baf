package dev.lantern.replication.consensus;

import dev.lantern.common.runtime.Address;
import dev.lantern.replication.proto.WitnessState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The witnesses that one witness counts (W4). They come from its configuration file, so that a lost
 * one can be replaced even while the group cannot commit.
 *
 * <p>A replacement equals the loss of one disk. The new witness recovers from both others, and only
 * once both have dropped its predecessor, which then belongs to no majority even if it still runs.
 */
public final class GroupMembership {
  private static final int WITNESS_COUNT = 3;

  private final String localName;
  private final Supplier<List<String>> configuredNames;

  /** A name that enters the file later may belong to a former member, which never recovered. */
  private final Set<String> admittedNames;

  /** {@code configuredNames} returns the witnesses in the newest configuration. */
  public GroupMembership(String localName, Supplier<List<String>> configuredNames) {
    if (configuredNames.get().size() != WITNESS_COUNT) {
      throw new IllegalArgumentException("Expected 3 witnesses, found " + configuredNames.get());
    }
    this.localName = localName;
    this.configuredNames = configuredNames;
    this.admittedNames = new HashSet<>(configuredNames.get());
  }

  /** Returns the sorted names of the witnesses in the configuration. */
  public List<String> listConfiguredNames() {
    return configuredNames.get().stream().sorted().toList();
  }

  /** Returns the witnesses whose messages count, with this one unless it has been removed. */
  public List<String> listMembers() {
    List<String> names = configuredNames.get();
    admittedNames.retainAll(names);
    return names.stream().filter(admittedNames::contains).toList();
  }

  /** Returns the other members. */
  public List<Address> listPeers() {
    return toPeerAddresses(listMembers());
  }

  public boolean isPeer(Address address) {
    return address.loopIndex() == 0
        && !address.node().equals(localName)
        && admittedNames.contains(address.node())
        && configuredNames.get().contains(address.node());
  }

  /** Returns the other witnesses in the configuration, whether or not they count yet. */
  List<Address> listConfiguredPeers() {
    return toPeerAddresses(configuredNames.get());
  }

  /** Counts {@code peer} from now on. It must be recovering, or this witness must be. */
  void admitPeer(Address peer) {
    admittedNames.add(peer.node());
  }

  /**
   * Returns whether the configuration has a majority of the witnesses that {@code state} records.
   * Otherwise those could still be running as a second group.
   */
  boolean canSucceed(WitnessState state) {
    return state.getWitnessesList().stream().filter(n -> !configuredNames.get().contains(n)).count()
        <= 1;
  }

  private List<Address> toPeerAddresses(List<String> names) {
    return names.stream()
        .filter(name -> !name.equals(localName))
        .map(Address::ofControlLoop)
        .toList();
  }
}
