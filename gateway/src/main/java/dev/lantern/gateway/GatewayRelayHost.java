package dev.lantern.gateway;

import dev.lantern.acquirer.Acquirers;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.client.RelayClient;
import dev.lantern.payments.merchants.MerchantDirectory;

/** Lets a gateway loop's routing and metrics count relayed payments like those of its own links. */
record GatewayRelayHost(Acquirers acquirers, MerchantDirectory merchants)
    implements RelayClient.Host {
  @Override
  public CardAcceptor getAcceptor(int merchant) {
    return merchants.getAcceptor(merchant);
  }

  @Override
  public void addRelayedCount(String acquirer, int delta) {
    acquirers.addRelayedCount(acquirer, delta);
  }

  @Override
  public void recordResult(String acquirer, long reference, AcquirerResult result) {
    acquirers.recordAuthorization(acquirer, reference, result);
  }

  @Override
  public void recordLostCall(String acquirer, long reference) {
    acquirers.getRouter().recordInDoubt(acquirer, reference);
  }
}
