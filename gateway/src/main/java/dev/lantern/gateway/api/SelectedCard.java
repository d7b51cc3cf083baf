package dev.lantern.gateway.api;

import dev.lantern.gateway.proto.ObjectDetailsOrBuilder;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SendCondition;

/**
 * The card of one attempt to pay.
 *
 * @param call the card's part of the acquirer call
 * @param sendCondition must be submitted with the payment
 */
record SelectedCard(CardParameters method, AuthorizeCall call, SendCondition sendCondition) {
  AuthorizeCall toAuthorizeCall(ObjectDetailsOrBuilder details) {
    String descriptor = details.getCalculatedStatementDescriptor();
    return descriptor.isEmpty()
        ? call
        : call.toBuilder().setStatementDescriptor(descriptor).build();
  }
}
