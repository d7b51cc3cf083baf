openapi: 3.1.0
info:
  title: Lantern merchant API
  version: "1"
  description: >-
    A subset of Stripe's API. Amounts are integers in Stripe's units and times are Unix seconds. Nested
    form and query parameters use brackets, as in metadata[order]=7. See api.md for the guide.
servers:
  - url: https://localhost:8443
    description: The sandbox's default address
security:
  - bearer: []
  - basic: []

paths:
  /ready:
    get:
      operationId: getReadiness
      summary: Tell a load balancer whether to send requests to this edge or gateway
      security: []
      responses:
        "200":
          description: The node serves requests, or is about to.
          content:
            application/json:
              schema:
                type: object
                required: [ready]
                properties:
                  ready: {const: true}
        "503": {$ref: "#/components/responses/Retryable"}

  /v1/payment_intents:
    post:
      operationId: createPaymentIntent
      summary: Create a PaymentIntent and, with confirm=true, authorize it at most once for its key
      parameters:
        - $ref: "#/components/parameters/RequiredKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/PaymentIntentRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/PaymentIntentRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "202": {$ref: "#/components/responses/PendingPaymentIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listPaymentIntents
      summary: List payments, or find one by its idempotency key
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: idempotency_key, in: query, schema: {type: string}}
        - name: "expand[]"
          in: query
          description: The paths of one PaymentIntent, each after `data.`.
          schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/PaymentIntent"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_intents/{id}:
    post:
      operationId: updatePaymentIntent
      summary: Change a PaymentIntent that is unpaid
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/UpdateRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/UpdateRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: retrievePaymentIntent
      summary: Get the current state of a payment
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: client_secret
          in: query
          description: Required with a publishable key, whose response lacks the merchant's fields.
          schema: {type: string}
        - {name: "expand[]", in: query, schema: {$ref: "#/components/schemas/Expansion"}}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_intents/{id}/capture:
    post:
      operationId: capturePaymentIntent
      summary: Capture an authorization in full or in part, and release the remainder
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/CaptureRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/CaptureRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "202": {$ref: "#/components/responses/PendingPaymentIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_intents/{id}/cancel:
    post:
      operationId: cancelPaymentIntent
      summary: Release an authorization that is not captured, or close an unpaid PaymentIntent
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/CancelRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/CancelRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_intents/{id}/confirm:
    post:
      operationId: confirmPaymentIntent
      summary: Make an attempt, if every earlier one has failed
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/ConfirmRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/ConfirmRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentIntent"}
        "202": {$ref: "#/components/responses/PendingPaymentIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/charges/{id}:
    get:
      operationId: retrieveCharge
      summary: Get the captured and refunded amounts of a payment's latest_charge
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: "expand[]"
          in: query
          schema:
            type: array
            items: {enum: [balance_transaction, refunds, refunds.data.balance_transaction]}
      responses:
        "200": {$ref: "#/components/responses/Charge"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/charges/{id}/refunds:
    post:
      operationId: createChargeRefund
      summary: Refund a Charge, as POST /v1/refunds does
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RequiredKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/ChargeRefundRequest", unevaluatedProperties: false}
          application/json:
            schema: {$ref: "#/components/schemas/ChargeRefundRequest", unevaluatedProperties: false}
      responses:
        "200": {$ref: "#/components/responses/Refund"}
        "202": {$ref: "#/components/responses/PendingRefund"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listChargeRefunds
      summary: List the refunds of a Charge
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: "expand[]", in: query, schema: {const: data.balance_transaction}}
      responses:
        "200": {$ref: "#/components/responses/RefundList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/charges/{id}/refund:
    post:
      operationId: refundCharge
      summary: Refund a Charge and return it. Only refunds can be expanded
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/RequiredKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/ChargeRefundRequest", unevaluatedProperties: false}
          application/json:
            schema: {$ref: "#/components/schemas/ChargeRefundRequest", unevaluatedProperties: false}
      responses:
        "200": {$ref: "#/components/responses/Charge"}
        "202": {$ref: "#/components/responses/PendingRefund"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_methods:
    post:
      operationId: createPaymentMethod
      summary: Store a card, without its CVC, or copy a stored one under a new id
      parameters:
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/StoredCardRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/StoredCardRequest"}
      responses:
        "200": {$ref: "#/components/responses/PaymentMethod"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listPaymentMethods
      summary: List the cards of a customer
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - {name: customer, in: query, required: true, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/PaymentMethodList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_methods/{id}:
    get:
      operationId: retrievePaymentMethod
      summary: Get the summary of a card
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/PaymentMethod"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    post:
      operationId: updatePaymentMethod
      summary: Change an attached card
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/PaymentMethodUpdate"}
      responses:
        "200": {$ref: "#/components/responses/PaymentMethod"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_methods/{id}/attach:
    post:
      operationId: attachPaymentMethod
      summary: Verify a card, and save it for a customer
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/Attachment"}
      responses:
        "200": {$ref: "#/components/responses/PaymentMethod"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payment_methods/{id}/detach:
    post:
      operationId: detachPaymentMethod
      summary: Remove a saved card, which then never pays again
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      responses:
        "200": {$ref: "#/components/responses/PaymentMethod"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/customers:
    post:
      operationId: createCustomer
      summary: Create a customer
      parameters:
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/Customer"}
      responses:
        "200": {$ref: "#/components/responses/Customer"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listCustomers
      summary: List customers
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: email, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CustomerList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/customers/{id}:
    get:
      operationId: retrieveCustomer
      summary: Get a customer, also a deleted one
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/Customer"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    post:
      operationId: updateCustomer
      summary: Change the named fields of a customer
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/Customer"}
      responses:
        "200": {$ref: "#/components/responses/Customer"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    delete:
      operationId: deleteCustomer
      summary: Delete a customer, and detach its cards
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/Customer"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/customers/{id}/payment_methods:
    get:
      operationId: listCustomerPaymentMethods
      summary: List the cards of a customer
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - {name: type, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/PaymentMethodList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/setup_intents:
    post:
      operationId: createSetupIntent
      summary: Create a SetupIntent, and confirm it if confirm is true
      parameters:
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/SetupIntent"}
      responses:
        "200": {$ref: "#/components/responses/SetupIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listSetupIntents
      summary: List SetupIntents
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: customer, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/SetupIntentList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/setup_intents/{id}:
    get:
      operationId: retrieveSetupIntent
      summary: Get a SetupIntent
      parameters:
        - $ref: "#/components/parameters/Id"
        - {name: "expand[]", in: query, schema: {const: payment_method}}
      responses:
        "200": {$ref: "#/components/responses/SetupIntent"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    post:
      operationId: updateSetupIntent
      summary: Change the customer, card, description or metadata of an open SetupIntent
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/SetupIntent"}
      responses:
        "200": {$ref: "#/components/responses/SetupIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/setup_intents/{id}/confirm:
    post:
      operationId: confirmSetupIntent
      summary: Verify a card, and save it for the customer
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/SetupIntent"}
      responses:
        "200": {$ref: "#/components/responses/SetupIntent"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/setup_intents/{id}/cancel:
    post:
      operationId: cancelSetupIntent
      summary: Cancel an open SetupIntent
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody: {$ref: "#/components/requestBodies/SetupCancellation"}
      responses:
        "200": {$ref: "#/components/responses/SetupIntent"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/privacy/redaction_jobs:
    post:
      operationId: createRedactionJob
      summary: Select objects whose personal data is to be erased
      parameters:
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/RedactionJobRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/RedactionJobRequest"}
      responses:
        "200": {$ref: "#/components/responses/RedactionJob"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/privacy/redaction_jobs/{id}:
    get:
      operationId: retrieveRedactionJob
      summary: Retrieve a redaction job
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/RedactionJob"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/privacy/redaction_jobs/{id}/run:
    post:
      operationId: runRedactionJob
      summary: Erase the personal data of the objects, irreversibly
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      responses:
        "200": {$ref: "#/components/responses/RedactionJob"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/privacy/redaction_jobs/{id}/cancel:
    post:
      operationId: cancelRedactionJob
      summary: Cancel a job that has not run
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      responses:
        "200": {$ref: "#/components/responses/RedactionJob"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/refunds:
    post:
      operationId: createRefund
      summary: Refund a captured payment in full or in part, at most once for its key
      parameters:
        - $ref: "#/components/parameters/RequiredKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/RefundRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/RefundRequest"}
      responses:
        "200": {$ref: "#/components/responses/Refund"}
        "202": {$ref: "#/components/responses/PendingRefund"}
        "402": {$ref: "#/components/responses/CardError"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listRefunds
      summary: List refunds
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: payment_intent, in: query, schema: {type: string}}
        - {name: charge, in: query, schema: {type: string}}
        - {name: "expand[]", in: query, schema: {const: data.balance_transaction}}
      responses:
        "200": {$ref: "#/components/responses/RefundList"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/refunds/{id}:
    get:
      operationId: retrieveRefund
      summary: Get a refund
      parameters:
        - $ref: "#/components/parameters/Id"
        - {name: "expand[]", in: query, schema: {$ref: "#/components/schemas/RefundExpansion"}}
      responses:
        "200": {$ref: "#/components/responses/Refund"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/disputes:
    get:
      operationId: listDisputes
      summary: List disputes
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: payment_intent, in: query, schema: {type: string}}
        - {name: charge, in: query, schema: {type: string}}
        - {name: "expand[]", in: query, schema: {const: data.charge}}
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/Dispute"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/disputes/{id}:
    get:
      operationId: retrieveDispute
      summary: Get a dispute
      parameters:
        - $ref: "#/components/parameters/Id"
        - {name: "expand[]", in: query, schema: {const: charge}}
      responses:
        "200":
          description: The Dispute.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Dispute"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/account:
    get:
      operationId: retrieveAccount
      summary: Get the merchant, and the publishable key that belongs to the request's API key
      responses:
        "200":
          description: The account.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, object, charges_enabled, publishable_key, business_profile]
                properties:
                  id: {type: string, pattern: "^acct_"}
                  object: {const: account}
                  charges_enabled: {const: true}
                  publishable_key: {type: string, pattern: "^pk_"}
                  business_profile: {type: object, properties: {name: {type: string}}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/balance:
    get:
      operationId: retrieveBalance
      summary: Get the balance in each currency
      responses:
        "200":
          description: Amounts are pending until their batch has settled.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Balance"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/balance_transactions:
    get:
      operationId: listBalanceTransactions
      summary: List the transactions that make up the balance
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: type, in: query, schema: {enum: [charge, refund, adjustment, payout, payout_failure]}}
        - {name: currency, in: query, schema: {type: string}}
        - {name: payout, in: query, description: "A payout's id: what it paid, and its own transaction.", schema: {type: string}}
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/BalanceTransaction"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/balance_transactions/{id}:
    get:
      operationId: retrieveBalanceTransaction
      summary: Get a balance transaction
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The balance transaction.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BalanceTransaction"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payouts:
    get:
      operationId: listPayouts
      summary: List payouts
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: status, in: query, schema: {enum: [paid, failed, pending, in_transit, canceled]}}
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/Payout"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/payouts/{id}:
    get:
      operationId: retrievePayout
      summary: Get a payout
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The payout.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payout"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/events:
    get:
      operationId: listEvents
      summary: List final outcomes
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
        - $ref: "#/components/parameters/Created"
        - {name: type, in: query, description: A final * matches any suffix., schema: {type: string}}
        - {name: "types[]", in: query, schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/Event"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/events/{id}:
    get:
      operationId: retrieveEvent
      summary: Get an event
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The event.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Event"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/webhook_endpoints:
    post:
      operationId: createWebhookEndpoint
      summary: Register a URL for events; only this response has the secret
      parameters:
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/WebhookEndpointRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/WebhookEndpointRequest"}
      responses:
        "200": {$ref: "#/components/responses/WebhookEndpoint"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    get:
      operationId: listWebhookEndpoints
      summary: List webhook endpoints
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/StartingAfter"
        - $ref: "#/components/parameters/EndingBefore"
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/List"
                properties:
                  data: {items: {$ref: "#/components/schemas/WebhookEndpoint"}}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

  /v1/webhook_endpoints/{id}:
    get:
      operationId: retrieveWebhookEndpoint
      summary: Get a webhook endpoint
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/WebhookEndpoint"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    post:
      operationId: updateWebhookEndpoint
      summary: Change, disable or enable a webhook endpoint
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/OptionalKey"
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: "#/components/schemas/WebhookEndpointRequest"}
          application/json:
            schema: {$ref: "#/components/schemas/WebhookEndpointRequest"}
      responses:
        "200": {$ref: "#/components/responses/WebhookEndpoint"}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}
    delete:
      operationId: deleteWebhookEndpoint
      summary: Delete a webhook endpoint and its pending deliveries
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The endpoint is deleted.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, object, deleted]
                properties:
                  id: {type: string}
                  object: {const: webhook_endpoint}
                  deleted: {const: true}
        "408": {$ref: "#/components/responses/Retryable"}
        "429": {$ref: "#/components/responses/Retryable"}
        4XX: {$ref: "#/components/responses/Refusal"}
        5XX: {$ref: "#/components/responses/Retryable"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: The API key is the user name.}

  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    RequiredKey:
      name: Idempotency-Key
      in: header
      description: >-
        Required, except for a refund without an amount, or if an operator lets the merchant send
        requests without it.
      schema: {type: string, minLength: 1, maxLength: 255, description: At most 255 bytes.}
    OptionalKey:
      name: Idempotency-Key
      in: header
      schema: {type: string, minLength: 1, maxLength: 255, description: At most 255 bytes.}
    Prefer:
      name: Prefer
      in: header
      description: >-
        `wait=N` lets an unresolved request wait for its outcome until N seconds after its arrival, at
        most 70, before it gets 202. The default is 50 for the call that submitted a payment, 10 for a
        capture or refund, and 0 for a repeat or a deferred operation. Only an edge reads it.
      schema: {type: string}
      example: wait=0
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 100, default: 10}}
    StartingAfter:
      {name: starting_after, in: query, description: Lists older objects., schema: {type: string}}
    EndingBefore:
      {name: ending_before, in: query, description: Lists newer objects., schema: {type: string}}
    Created:
      name: created
      in: query
      style: deepObject
      explode: true
      schema:
        type: [object, integer]
        properties:
          gt: {type: integer}
          gte: {type: integer}
          lt: {type: integer}
          lte: {type: integer}

  headers:
    Site: {required: true, description: The serving gateway's site., schema: {enum: [a, b]}}
    Epoch: {required: true, description: The serving gateway's epoch., schema: {type: integer}}
    RequestId: {required: true, schema: {type: string}}
    Replayed: {description: Present on a repeated final response., schema: {const: "true"}}
    ServerTiming: {description: "acquirer;dur=MS, on a first final response.", schema: {type: string}}
    RetryAfter: {required: true, description: Seconds., schema: {type: integer}}

  requestBodies:
    Attachment:
      content:
        application/x-www-form-urlencoded:
          schema: {$ref: "#/components/schemas/AttachmentRequest"}
        application/json:
          schema: {$ref: "#/components/schemas/AttachmentRequest"}
    Customer:
      content:
        application/x-www-form-urlencoded:
          schema: {$ref: "#/components/schemas/CustomerRequest"}
        application/json:
          schema: {$ref: "#/components/schemas/CustomerRequest"}
    PaymentMethodUpdate:
      content:
        application/x-www-form-urlencoded:
          schema: {$ref: "#/components/schemas/PaymentMethodUpdateRequest"}
        application/json:
          schema: {$ref: "#/components/schemas/PaymentMethodUpdateRequest"}
    SetupCancellation:
      content:
        application/x-www-form-urlencoded:
          schema: {$ref: "#/components/schemas/SetupCancellationRequest"}
        application/json:
          schema: {$ref: "#/components/schemas/SetupCancellationRequest"}
    SetupIntent:
      content:
        application/x-www-form-urlencoded:
          schema: {$ref: "#/components/schemas/SetupIntentRequest"}
        application/json:
          schema: {$ref: "#/components/schemas/SetupIntentRequest"}

  responses:
    RedactionJob:
      description: The redaction job.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/RedactionJob"}
    Customer:
      description: The Customer.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Customer"
              - type: object
                additionalProperties: false
                required: [id, object, deleted]
                properties:
                  id: {type: string, pattern: "^cus_"}
                  object: {const: customer}
                  deleted: {const: true}
    SetupIntent:
      description: The SetupIntent.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/SetupIntent"}
    CustomerList:
      description: One page, newest first.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/List"
            properties:
              data: {items: {$ref: "#/components/schemas/Customer"}}
    PaymentMethodList:
      description: One page, newest first.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/List"
            properties:
              data: {items: {$ref: "#/components/schemas/PaymentMethod"}}
    SetupIntentList:
      description: One page, newest first.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/List"
            properties:
              data: {items: {$ref: "#/components/schemas/SetupIntent"}}
    WebhookEndpoint:
      description: The endpoint.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/WebhookEndpoint"}
    PaymentIntent:
      description: The PaymentIntent.
      headers:
        Lantern-Site: {$ref: "#/components/headers/Site"}
        Lantern-Epoch: {$ref: "#/components/headers/Epoch"}
        Request-Id: {$ref: "#/components/headers/RequestId"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PaymentIntent"}
    PendingPaymentIntent:
      description: The outcome is not known yet. Repeat the request with the same key.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/PaymentIntent"
            properties:
              status: {const: processing}
    PaymentMethod:
      description: The PaymentMethod.
      headers:
        Lantern-Site: {$ref: "#/components/headers/Site"}
        Lantern-Epoch: {$ref: "#/components/headers/Epoch"}
        Request-Id: {$ref: "#/components/headers/RequestId"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PaymentMethod"}
    Refund:
      description: The Refund.
      headers:
        Lantern-Site: {$ref: "#/components/headers/Site"}
        Lantern-Epoch: {$ref: "#/components/headers/Epoch"}
        Request-Id: {$ref: "#/components/headers/RequestId"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Refund"}
    PendingRefund:
      description: The outcome is not known yet. Repeat the request with the same key.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Refund"}
    RefundList:
      description: One page, newest first.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/RefundList"}
    Charge:
      description: The Charge.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Charge"}
    CardError:
      description: >-
        The operation was declined or has failed, and moved no money. Without an embedded object,
        the card data is invalid and the key is unused.
      headers:
        Lantern-Site: {$ref: "#/components/headers/Site"}
        Lantern-Epoch: {$ref: "#/components/headers/Epoch"}
        Request-Id: {$ref: "#/components/headers/RequestId"}
        Idempotent-Replayed: {$ref: "#/components/headers/Replayed"}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorResponse"}
    Refusal:
      description: >-
        The request is invalid, and this attempt had no effect. With idempotency_error, an earlier
        request has used the key, and with request_already_succeeded it has succeeded.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorResponse"}
    Retryable:
      description: The operation may or may not exist. Repeat the request with the same key.
      headers:
        Lantern-Site: {$ref: "#/components/headers/Site"}
        Lantern-Epoch: {$ref: "#/components/headers/Epoch"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Stripe-Should-Retry: {required: true, schema: {const: "true"}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorResponse"}

  schemas:
    Amount:
      description: A payment must also reach its currency's minimum; see api.md.
      type: integer
      minimum: 1
      maximum: 999999999999
    Currency: {type: string, pattern: "^[a-z]{3}$"}
    Text: {type: [string, "null"]}
    Descriptor:
      description: Latin characters with at least one letter, and none of < > \ ' " *.
      type: string
      maxLength: 22
    CustomerId: {type: [string, "null"], pattern: "^cus_"}
    CardCheck: {enum: [pass, fail, unavailable, unchecked, null]}
    Outcome: {enum: [approved, declined, pending, failed]}
    Expansion:
      type: array
      items:
        enum:
          [payment_method, latest_charge, latest_charge.balance_transaction, charges,
           charges.data.balance_transaction]
    RefundExpansion: {type: array, items: {enum: [balance_transaction, charge]}}
    ExpandableTransaction:
      oneOf:
        - {type: [string, "null"], pattern: "^txn_"}
        - $ref: "#/components/schemas/BalanceTransaction"
    Metadata:
      type: object
      maxProperties: 50
      propertyNames: {minLength: 1, maxLength: 40}
      additionalProperties: {type: string, maxLength: 500}
    Address:
      type: object
      additionalProperties: false
      properties:
        city: {$ref: "#/components/schemas/Text"}
        country: {$ref: "#/components/schemas/Text"}
        line1: {$ref: "#/components/schemas/Text"}
        line2: {$ref: "#/components/schemas/Text"}
        postal_code: {$ref: "#/components/schemas/Text"}
        state: {$ref: "#/components/schemas/Text"}
    BillingDetails:
      type: object
      additionalProperties: false
      properties:
        address: {$ref: "#/components/schemas/Address"}
        email: {$ref: "#/components/schemas/Text"}
        name: {$ref: "#/components/schemas/Text"}
        phone: {$ref: "#/components/schemas/Text"}
        tax_id: {$ref: "#/components/schemas/Text"}
    Shipping:
      type: [object, "null"]
      additionalProperties: false
      properties:
        address: {$ref: "#/components/schemas/Address"}
        carrier: {$ref: "#/components/schemas/Text"}
        name: {$ref: "#/components/schemas/Text"}
        phone: {$ref: "#/components/schemas/Text"}
        tracking_number: {$ref: "#/components/schemas/Text"}

    PaymentIntentRequest:
      $ref: "#/components/schemas/PaymentIntentParameters"
      required: [amount, currency]
      properties: {client_secret: false}
    UpdateRequest:
      description: An absent parameter keeps its value, and an empty one removes it.
      $ref: "#/components/schemas/PaymentIntentParameters"
      properties: {confirm: false, payment_method_data: false}
    ConfirmRequest:
      $ref: "#/components/schemas/PaymentIntentParameters"
      properties: {amount: false, currency: false, confirm: false}
    PaymentIntentParameters:
      description: An attempt needs a card. Only an attempt takes payment_method_data.
      type: object
      additionalProperties: false
      not: {required: [payment_method, payment_method_data]}
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {$ref: "#/components/schemas/Currency"}
        confirm: {type: boolean, default: false}
        client_secret: {type: string, description: Required to confirm with a publishable key.}
        payment_method: {type: string, description: A stored card or a sandbox test token.}
        payment_method_data: {$ref: "#/components/schemas/PaymentMethodRequest"}
        capture_method: {enum: [automatic, automatic_async, manual], default: automatic}
        description: {type: string, maxLength: 1000}
        metadata: {$ref: "#/components/schemas/Metadata"}
        receipt_email: {type: string, maxLength: 320, description: Stored. No email is sent.}
        shipping: {$ref: "#/components/schemas/Shipping"}
        expand: {$ref: "#/components/schemas/Expansion"}
        payment_method_options:
          type: object
          additionalProperties: false
          properties:
            card:
              type: object
              additionalProperties: false
              properties:
                capture_method: {const: manual}
                moto: {const: false}
                request_extended_authorization: {enum: [if_available, never]}
                request_incremental_authorization: {enum: [if_available, never]}
                request_multicapture: {enum: [if_available, never]}
                request_overcapture: {enum: [if_available, never]}
                request_three_d_secure: {const: automatic}
                require_cvc_recollection: {const: false}
                setup_future_usage: {enum: [none, off_session, on_session]}
                three_d_secure: {$ref: "#/components/schemas/ThreeDSecureRequest"}
        payment_method_types: {type: array, contains: {const: card}}
        allowed_payment_method_types: {type: array, contains: {const: card}}
        automatic_payment_methods:
          type: object
          additionalProperties: false
          properties:
            enabled: {type: boolean}
            allow_redirects: {enum: [always, never]}
        confirmation_method: {enum: [automatic, manual]}
        error_on_requires_action: {type: boolean}
        customer: {type: string}
        setup_future_usage: {enum: [off_session, on_session]}
        off_session: {enum: [true, false, one_off, recurring], description: Needs an attached card.}
        return_url: {type: string, maxLength: 2048}
        statement_descriptor: {$ref: "#/components/schemas/Descriptor"}
        statement_descriptor_suffix: {$ref: "#/components/schemas/Descriptor"}
        transfer_group: {type: string, maxLength: 1000, description: Has no effect.}
    PaymentMethodRequest:
      type: object
      additionalProperties: false
      required: [card]
      properties:
        type: {const: card}
        card:
          type: object
          additionalProperties: false
          required: [number, exp_month, exp_year]
          properties:
            number: {type: string, description: 12 to 19 digits. Spaces and hyphens are ignored.}
            exp_month: {type: integer, minimum: 1, maximum: 12}
            exp_year: {type: integer, description: Two or four digits.}
            cvc: {type: string, pattern: "^[0-9]{3,4}$"}
        billing_details: {$ref: "#/components/schemas/BillingDetails"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        allow_redisplay: {type: string, description: Has no effect.}
    StoredCardRequest:
      oneOf:
        - $ref: "#/components/schemas/PaymentMethodRequest"
        - type: object
          additionalProperties: false
          required: [payment_method]
          properties:
            payment_method: {type: string, description: The stored card to copy.}
    ThreeDSecureRequest:
      description: The result of an authentication with another provider. Only in a confirmation.
      type: object
      additionalProperties: false
      required: [version, cryptogram, transaction_id]
      properties:
        version: {enum: [1.0.2, 2.1.0, 2.2.0, 2.3.0, 2.3.1]}
        cryptogram: {type: string, description: 20 to 24 bytes in Base64.}
        transaction_id: {type: string, maxLength: 40}
        electronic_commerce_indicator: {enum: ["01", "02", "05", "06", "07"]}
        exemption_indicator: {const: none}
        ares_trans_status: {enum: [A, C, I, "N", R, U, "Y"], description: Has no effect.}
        requestor_challenge_indicator: {type: string, maxLength: 2, description: Has no effect.}
    CustomerRequest:
      type: object
      additionalProperties: false
      properties:
        business_name: {$ref: "#/components/schemas/Text"}
        description: {$ref: "#/components/schemas/Text"}
        email: {$ref: "#/components/schemas/Text"}
        individual_name: {$ref: "#/components/schemas/Text"}
        name: {$ref: "#/components/schemas/Text"}
        phone: {$ref: "#/components/schemas/Text"}
        address: {$ref: "#/components/schemas/Address"}
        shipping: {$ref: "#/components/schemas/Shipping", description: Without a carrier or a number.}
        metadata: {$ref: "#/components/schemas/Metadata"}
        preferred_locales: {type: array, maxItems: 20, items: {type: string}}
        tax_exempt: {enum: [exempt, none, reverse]}
        invoice_settings: {$ref: "#/components/schemas/InvoiceSettings"}
        payment_method: {type: string, description: Only on creation. The card to attach.}
    InvoiceSettings:
      type: object
      additionalProperties: false
      properties:
        default_payment_method: {$ref: "#/components/schemas/Text"}
    AttachmentRequest:
      type: object
      additionalProperties: false
      required: [customer]
      properties:
        customer: {type: string}
    PaymentMethodUpdateRequest:
      type: object
      additionalProperties: false
      properties:
        card:
          type: object
          additionalProperties: false
          properties:
            exp_month: {type: integer, minimum: 1, maximum: 12}
            exp_year: {type: integer}
        billing_details: {$ref: "#/components/schemas/BillingDetails"}
        metadata: {$ref: "#/components/schemas/Metadata"}
        allow_redisplay: {type: string, description: Has no effect.}
    SetupIntentRequest:
      type: object
      additionalProperties: false
      properties:
        confirm: {type: boolean, description: Only on creation.}
        usage: {enum: [off_session, on_session], default: off_session, description: Only on creation.}
        automatic_payment_methods: {type: object, description: Only on creation. Has no effect.}
        customer: {type: string, description: Not in /confirm.}
        description: {type: string, maxLength: 1000, description: Not in /confirm.}
        metadata: {$ref: "#/components/schemas/Metadata", description: Not in /confirm.}
        payment_method_types: {type: array, contains: {const: card}, description: Not in /confirm.}
        payment_method: {type: string}
        payment_method_data: {$ref: "#/components/schemas/PaymentMethodRequest"}
        payment_method_options:
          type: object
          additionalProperties: false
          properties:
            card:
              type: object
              additionalProperties: false
              properties:
                moto: {const: false}
                request_three_d_secure: {const: automatic}
                three_d_secure: {$ref: "#/components/schemas/ThreeDSecureRequest"}
        client_secret: {type: string, description: Only in /confirm. Required with a publishable key.}
        return_url: {type: string, description: Not in an update. Has no effect.}
        use_stripe_sdk: {type: boolean, description: Not in an update. Has no effect.}
        expand: {type: array, items: {const: payment_method}}
    SetupCancellationRequest:
      type: object
      additionalProperties: false
      properties:
        cancellation_reason: {enum: [abandoned, duplicate, requested_by_customer]}
        expand: {type: array, items: {const: payment_method}}
    CaptureRequest:
      type: object
      additionalProperties: false
      properties:
        amount_to_capture: {$ref: "#/components/schemas/Amount"}
        amount: {$ref: "#/components/schemas/Amount", description: In place of amount_to_capture.}
        final_capture: {const: true}
        metadata: {$ref: "#/components/schemas/Metadata", description: Added to the payment's.}
        statement_descriptor: {type: string, description: Must be the payment's.}
        statement_descriptor_suffix: {type: string, description: Must be the payment's.}
        expand: {$ref: "#/components/schemas/Expansion"}
    CancelRequest:
      type: object
      additionalProperties: false
      properties:
        cancellation_reason: {enum: [abandoned, duplicate, fraudulent, requested_by_customer]}
        expand: {$ref: "#/components/schemas/Expansion"}
    RefundRequest:
      $ref: "#/components/schemas/ChargeRefundRequest"
      unevaluatedProperties: false
      oneOf:
        - required: [payment_intent]
        - required: [charge]
      properties:
        payment_intent: {type: string}
        charge: {type: string}
    ChargeRefundRequest:
      type: object
      properties:
        expand: {$ref: "#/components/schemas/RefundExpansion"}
        amount: {$ref: "#/components/schemas/Amount", description: Defaults to all that remains.}
        reason: {enum: [duplicate, fraudulent, requested_by_customer]}
        metadata: {$ref: "#/components/schemas/Metadata"}

    PaymentIntent:
      type: object
      additionalProperties: false
      required:
        [id, object, created, status, outcome, amount, amount_capturable, amount_received, currency,
         capture_method, confirmation_method, livemode, client_secret, next_action,
         payment_method_types, latest_charge, payment_method, last_payment_error, canceled_at,
         cancellation_reason, description, receipt_email, statement_descriptor_suffix, shipping,
         metadata]
      properties:
        id: {type: string, pattern: "^pi_"}
        object: {const: payment_intent}
        created: {type: integer}
        status:
          enum:
            [requires_payment_method, requires_confirmation, processing, requires_capture, succeeded,
             canceled]
        outcome:
          description: That of the last attempt. Null before the first one, and after an update.
          oneOf:
            - {type: "null"}
            - $ref: "#/components/schemas/Outcome"
        amount: {$ref: "#/components/schemas/Amount"}
        amount_capturable: {type: integer, minimum: 0}
        amount_received: {type: integer, minimum: 0}
        currency: {$ref: "#/components/schemas/Currency"}
        capture_method: {enum: [automatic, automatic_async, manual]}
        confirmation_method: {const: automatic}
        livemode: {type: boolean}
        client_secret:
          description: Null if the PaymentIntent was confirmed when it was created.
          type: [string, "null"]
          pattern: "^pi_[0-9A-Z]{12}_secret_[0-9a-f]{32}$"
        next_action: {type: "null"}
        customer: {$ref: "#/components/schemas/CustomerId", description: Can be absent if it is null.}
        setup_future_usage: {enum: [off_session, on_session, null], description: Can be absent too.}
        payment_method_types: {const: [card]}
        latest_charge:
          oneOf:
            - {type: [string, "null"], pattern: "^ch_"}
            - $ref: "#/components/schemas/Charge"
        charges:
          description: Present if expanded, and in versions before 2022-11-15.
          $ref: "#/components/schemas/List"
          properties:
            data: {maxItems: 1, items: {$ref: "#/components/schemas/Charge"}}
        payment_method:
          oneOf:
            - {type: [string, "null"], pattern: "^pm_"}
            - $ref: "#/components/schemas/PaymentMethod"
        last_payment_error:
          oneOf:
            - {type: "null"}
            - $ref: "#/components/schemas/Error"
        canceled_at: {type: [integer, "null"]}
        cancellation_reason:
          enum: [abandoned, automatic, duplicate, fraudulent, requested_by_customer, null]
        statement_descriptor: {type: string, description: Present if it was given.}
        description: {$ref: "#/components/schemas/Text"}
        receipt_email: {$ref: "#/components/schemas/Text"}
        statement_descriptor_suffix: {$ref: "#/components/schemas/Text"}
        shipping: {$ref: "#/components/schemas/Shipping"}
        metadata: {$ref: "#/components/schemas/Metadata"}
    Charge:
      type: object
      additionalProperties: false
      required:
        [id, object, created, status, paid, disputed, livemode, payment_intent, failure_code,
         failure_message, amount, amount_captured, amount_refunded, currency, captured, refunded,
         balance_transaction, payment_method, billing_details, payment_method_details, description,
         receipt_email, statement_descriptor_suffix, shipping, metadata]
      properties:
        id: {type: string, pattern: "^ch_"}
        object: {const: charge}
        created: {type: integer}
        status: {enum: [succeeded, failed], description: Of the authorization; see captured.}
        paid: {type: boolean, description: The authorization is approved.}
        disputed: {type: boolean}
        customer: {$ref: "#/components/schemas/CustomerId", description: Can be absent if it is null.}
        statement_descriptor: {type: string, description: Present if it was given.}
        calculated_statement_descriptor:
          {type: [string, "null"], maxLength: 22, description: What the acquirer received.}
        livemode: {type: boolean}
        payment_intent: {type: string, pattern: "^pi_"}
        failure_code: {$ref: "#/components/schemas/Text"}
        failure_message: {$ref: "#/components/schemas/Text"}
        outcome:
          type: object
          additionalProperties: false
          required: [type, network_status, reason, advice_code, network_decline_code, network_advice_code]
          properties:
            type: {enum: [authorized, issuer_declined]}
            network_status: {enum: [approved_by_network, declined_by_network]}
            reason: {$ref: "#/components/schemas/Text"}
            advice_code: {enum: [confirm_card_data, do_not_try_again, try_again_later, null]}
            network_decline_code: {$ref: "#/components/schemas/Text"}
            network_advice_code: {$ref: "#/components/schemas/Text"}
        amount: {$ref: "#/components/schemas/Amount"}
        amount_captured: {type: integer, minimum: 0}
        amount_refunded: {type: integer, minimum: 0, description: Without pending refunds.}
        currency: {$ref: "#/components/schemas/Currency"}
        captured: {type: boolean}
        refunded: {type: boolean, description: All of amount_captured is refunded.}
        balance_transaction: {$ref: "#/components/schemas/ExpandableTransaction"}
        refunds:
          description: Present if expanded, and by default in versions before 2022-11-15.
          $ref: "#/components/schemas/RefundList"
        payment_method: {type: string, pattern: "^pm_"}
        billing_details: {$ref: "#/components/schemas/BillingDetails"}
        payment_method_details:
          type: object
          additionalProperties: false
          required: [type, card]
          properties:
            type: {const: card}
            card:
              $ref: "#/components/schemas/Card"
              unevaluatedProperties: false
              required: [three_d_secure, checks]
              properties:
                network_transaction_id: {type: string, description: Present if the card was saved.}
                capture_before: {type: integer, description: "With manual capture: the expiry."}
                three_d_secure:
                  type: [object, "null"]
                  additionalProperties: false
                  properties:
                    version: {type: string}
                    transaction_id: {type: string}
                    electronic_commerce_indicator: {$ref: "#/components/schemas/Text"}
                checks:
                  type: object
                  additionalProperties: false
                  properties:
                    address_line1_check: {$ref: "#/components/schemas/CardCheck"}
                    address_postal_code_check: {$ref: "#/components/schemas/CardCheck"}
                    cvc_check: {$ref: "#/components/schemas/CardCheck"}
        description: {$ref: "#/components/schemas/Text"}
        receipt_email: {$ref: "#/components/schemas/Text"}
        statement_descriptor_suffix: {$ref: "#/components/schemas/Text"}
        shipping: {$ref: "#/components/schemas/Shipping"}
        metadata: {$ref: "#/components/schemas/Metadata"}
    RedactionObjects:
      type: object
      description: 1 to 10 ids in total.
      properties:
        charges: {type: array, items: {type: string}}
        customers: {type: array, items: {type: string}}
        payment_intents: {type: array, items: {type: string}}
        payment_methods: {type: array, items: {type: string}}
        setup_intents: {type: array, items: {type: string}}
    RedactionJobRequest:
      type: object
      required: [objects]
      properties:
        objects: {$ref: "#/components/schemas/RedactionObjects"}
        validation_behavior: {enum: [error, fix], description: Has no effect.}
    RedactionJob:
      type: object
      required: [id, object, created, livemode, status, validation_behavior, objects]
      properties:
        id: {type: string}
        object: {const: privacy.redaction_job}
        created: {type: integer}
        livemode: {type: boolean}
        status: {enum: [ready, redacting, succeeded, canceled]}
        validation_behavior: {enum: [error, fix]}
        objects: {$ref: "#/components/schemas/RedactionObjects"}
    Card:
      type: object
      required: [brand, last4, exp_month, exp_year, funding]
      properties:
        brand: {enum: [visa, mastercard, amex, discover, diners, jcb, unionpay, unknown]}
        last4: {type: string, pattern: "^([0-9]{4}|\\[redacted\\])$"}
        exp_month: {type: [integer, "null"], minimum: 1, maximum: 12, description: Null once redacted.}
        exp_year: {type: [integer, "null"], minimum: 2000}
        funding: {const: unknown}
        fingerprint: {type: string, description: Equal for equal numbers of one merchant.}
    PaymentMethod:
      type: object
      additionalProperties: false
      required: [id, object, created, type, livemode, customer, card, billing_details, metadata]
      properties:
        id: {type: string, pattern: "^pm_"}
        object: {const: payment_method}
        created: {type: integer}
        type: {const: card}
        livemode: {type: boolean}
        customer: {$ref: "#/components/schemas/CustomerId"}
        card: {$ref: "#/components/schemas/Card", unevaluatedProperties: false}
        billing_details: {$ref: "#/components/schemas/BillingDetails"}
        metadata: {$ref: "#/components/schemas/Metadata"}
    Customer:
      type: object
      additionalProperties: false
      required: [id, object, created, livemode, email, name, invoice_settings, metadata]
      properties:
        id: {type: string, pattern: "^cus_"}
        object: {const: customer}
        created: {type: integer}
        livemode: {type: boolean}
        business_name: {$ref: "#/components/schemas/Text"}
        description: {$ref: "#/components/schemas/Text"}
        email: {$ref: "#/components/schemas/Text"}
        individual_name: {$ref: "#/components/schemas/Text"}
        name: {$ref: "#/components/schemas/Text"}
        phone: {$ref: "#/components/schemas/Text"}
        address:
          oneOf:
            - {type: "null"}
            - $ref: "#/components/schemas/Address"
        shipping: {$ref: "#/components/schemas/Shipping"}
        balance: {const: 0}
        currency: {type: "null"}
        default_source: {type: "null"}
        delinquent: {const: false}
        tax_exempt: {enum: [exempt, none, reverse]}
        invoice_settings: {$ref: "#/components/schemas/InvoiceSettings"}
        preferred_locales: {type: array, items: {type: string}}
        metadata: {$ref: "#/components/schemas/Metadata"}
    SetupIntent:
      type: object
      additionalProperties: false
      required:
        [id, object, created, livemode, status, client_secret, next_action, payment_method_types,
         customer, usage, payment_method, last_setup_error, cancellation_reason, description, metadata]
      properties:
        id: {type: string, pattern: "^seti_"}
        object: {const: setup_intent}
        created: {type: integer}
        livemode: {type: boolean}
        status: {enum: [requires_payment_method, requires_confirmation, succeeded, canceled]}
        client_secret: {type: [string, "null"], description: Null once redacted.}
        next_action: {type: "null"}
        payment_method_types: {const: [card]}
        customer: {$ref: "#/components/schemas/CustomerId"}
        usage: {enum: [off_session, on_session, null]}
        payment_method:
          oneOf:
            - {type: [string, "null"], pattern: "^pm_"}
            - $ref: "#/components/schemas/PaymentMethod"
        last_setup_error:
          oneOf:
            - {type: "null"}
            - $ref: "#/components/schemas/Error"
        cancellation_reason: {enum: [abandoned, duplicate, requested_by_customer, null]}
        description: {$ref: "#/components/schemas/Text"}
        metadata: {$ref: "#/components/schemas/Metadata"}
    Refund:
      type: object
      additionalProperties: false
      required:
        [id, object, created, status, outcome, amount, currency, payment_intent, charge,
         balance_transaction, reason, metadata]
      properties:
        id: {type: string, pattern: "^re_"}
        object: {const: refund}
        created: {type: integer}
        status: {enum: [succeeded, pending, failed]}
        outcome: {$ref: "#/components/schemas/Outcome"}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {$ref: "#/components/schemas/Currency"}
        payment_intent: {type: string, pattern: "^pi_"}
        charge:
          oneOf:
            - {type: string, pattern: "^ch_"}
            - $ref: "#/components/schemas/Charge"
        balance_transaction: {$ref: "#/components/schemas/ExpandableTransaction"}
        destination_details:
          description: >-
            Present once the refund has succeeded. Store the reference: after a restore, the operator
            finds the refund by it.
          type: object
          additionalProperties: false
          required: [type, card]
          properties:
            type: {const: card}
            card:
              type: object
              additionalProperties: false
              required: [type, reference, reference_status, reference_type]
              properties:
                type: {const: refund}
                reference: {type: string, pattern: "^[0-9A-Z]{12}$"}
                reference_status: {const: available}
                reference_type: {const: retrieval_reference_number}
        reason: {enum: [duplicate, fraudulent, requested_by_customer, null]}
        metadata: {$ref: "#/components/schemas/Metadata"}
    RefundList:
      $ref: "#/components/schemas/List"
      properties:
        data: {items: {$ref: "#/components/schemas/Refund"}}
    Dispute:
      type: object
      additionalProperties: false
      required:
        [id, object, created, amount, currency, status, reason, network_reason_code,
         is_charge_refundable, livemode, payment_intent, charge, metadata,
         enhanced_eligibility_types, evidence, evidence_details, balance_transactions]
      properties:
        id: {type: string, pattern: "^du_"}
        object: {const: dispute}
        created: {type: integer}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {$ref: "#/components/schemas/Currency"}
        status: {enum: [needs_response, under_review, lost, won]}
        reason:
          enum:
            [general, fraudulent, product_not_received, product_unacceptable, duplicate,
             credit_not_processed, subscription_canceled, unrecognized]
        network_reason_code: {$ref: "#/components/schemas/Text"}
        is_charge_refundable: {type: boolean}
        livemode: {type: boolean}
        payment_intent: {type: string, pattern: "^pi_"}
        charge:
          oneOf:
            - {type: string, pattern: "^ch_"}
            - $ref: "#/components/schemas/Charge"
        metadata: {const: {}}
        enhanced_eligibility_types: {const: []}
        evidence: {const: {}}
        evidence_details:
          type: object
          additionalProperties: false
          required: [due_by, has_evidence, past_due, submission_count]
          properties:
            due_by: {type: [integer, "null"]}
            has_evidence: {const: false}
            past_due: {const: false}
            submission_count: {const: 0}
        balance_transactions:
          description: The withdrawal and, once the dispute is won, the reinstatement.
          type: array
          items: {$ref: "#/components/schemas/BalanceTransaction"}
    Balance:
      type: object
      additionalProperties: false
      required: [object, livemode, available, pending]
      properties:
        object: {const: balance}
        livemode: {type: boolean}
        available: {$ref: "#/components/schemas/BalanceAmounts"}
        pending: {$ref: "#/components/schemas/BalanceAmounts"}
    BalanceAmounts:
      type: array
      items:
        type: object
        additionalProperties: false
        required: [amount, currency]
        properties:
          amount: {type: integer}
          currency: {$ref: "#/components/schemas/Currency"}
    BalanceTransaction:
      type: object
      additionalProperties: false
      required:
        [id, object, created, available_on, status, amount, fee, net, currency, balance_type,
         reporting_category, type, source, description, fee_details]
      properties:
        id: {type: string, pattern: "^txn_"}
        object: {const: balance_transaction}
        created: {type: integer}
        available_on: {type: integer, description: An estimate while the status is pending.}
        status: {enum: [available, pending]}
        amount: {type: integer, description: Negative for a debit.}
        fee: {type: integer, minimum: 0}
        net: {type: integer}
        currency: {$ref: "#/components/schemas/Currency"}
        balance_type: {const: payments}
        reporting_category:
          enum: [charge, refund, dispute, dispute_reversal, other_adjustment, payout, payout_reversal]
        type: {enum: [charge, refund, adjustment, payout, payout_failure]}
        source: {type: [string, "null"], pattern: "^(ch|re|du|po)_"}
        description: {$ref: "#/components/schemas/Text"}
        fee_details:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              amount: {type: integer}
              application: {type: "null"}
              currency: {$ref: "#/components/schemas/Currency"}
              description: {type: string}
              type: {const: stripe_fee}
    Payout:
      type: object
      additionalProperties: false
      required: [id, object, created, arrival_date, amount, currency, status, balance_transaction]
      properties:
        id: {type: string, pattern: "^po_"}
        object: {const: payout}
        created: {type: integer}
        arrival_date: {type: integer, description: The date on which the bank is asked to pay.}
        amount: {type: integer, minimum: 1}
        currency: {$ref: "#/components/schemas/Currency"}
        status: {enum: [paid, failed], description: A paid payout fails if the bank returns it.}
        balance_transaction: {type: string, pattern: "^txn_"}
        destination: {type: [string, "null"], pattern: "^ba_"}
        description: {$ref: "#/components/schemas/Text"}
        failure_balance_transaction: {type: [string, "null"], pattern: "^txn_"}
        failure_code: {$ref: "#/components/schemas/Text"}
        failure_message: {$ref: "#/components/schemas/Text"}
        automatic: {const: true}
        livemode: {type: boolean}
        metadata: {const: {}}
        method: {const: standard}
        original_payout: {type: "null"}
        reconciliation_status: {const: completed}
        reversed_by: {type: "null"}
        source_type: {const: card}
        statement_descriptor: {type: "null"}
        type: {const: bank_account}
    Event:
      type: object
      additionalProperties: false
      required: [id, object, created, type, api_version, livemode, pending_webhooks, request, data]
      properties:
        id: {type: string, pattern: "^evt_"}
        object: {const: event}
        created: {type: integer}
        type:
          enum:
            - payment_intent.created
            - payment_intent.succeeded
            - payment_intent.amount_capturable_updated
            - payment_intent.payment_failed
            - payment_intent.canceled
            - refund.created
            - refund.failed
            - refund.updated
            - charge.succeeded
            - charge.failed
            - charge.captured
            - charge.expired
            - charge.refunded
            - charge.refund.updated
            - charge.dispute.created
            - charge.dispute.updated
            - charge.dispute.closed
            - charge.dispute.funds_withdrawn
            - charge.dispute.funds_reinstated
            - payout.created
            - payout.paid
            - payout.failed
            - customer.created
            - customer.updated
            - customer.deleted
            - payment_method.attached
            - payment_method.updated
            - payment_method.detached
            - setup_intent.created
            - setup_intent.succeeded
            - setup_intent.setup_failed
            - setup_intent.canceled
        api_version: {type: string, description: The request's Stripe-Version if it has one.}
        livemode: {type: boolean}
        pending_webhooks: {type: integer}
        request:
          type: object
          additionalProperties: false
          required: [id, idempotency_key]
          properties:
            id: {type: "null"}
            idempotency_key: {$ref: "#/components/schemas/Text"}
        data:
          type: object
          additionalProperties: false
          required: [object]
          properties:
            object:
              oneOf:
                - $ref: "#/components/schemas/PaymentIntent"
                - $ref: "#/components/schemas/Refund"
                - $ref: "#/components/schemas/Dispute"
                - $ref: "#/components/schemas/Charge"
                - $ref: "#/components/schemas/Payout"
                - $ref: "#/components/schemas/Customer"
                - $ref: "#/components/schemas/PaymentMethod"
                - $ref: "#/components/schemas/SetupIntent"
    WebhookEndpointRequest:
      type: object
      additionalProperties: false
      properties:
        url: {type: string, maxLength: 2048, description: Required on creation.}
        enabled_events:
          type: array
          minItems: 1
          items: {type: string}
          description: Required on creation. Any of Stripe's types. A final * matches any suffix.
        connect: {type: boolean, const: false, description: Only on creation.}
        description: {type: string, maxLength: 1000}
        metadata: {$ref: "#/components/schemas/Metadata"}
        api_version: {type: string, maxLength: 64, description: "Only on creation. Defaults to Stripe-Version."}
        disabled: {type: boolean, description: Only in an update.}
    WebhookEndpoint:
      type: object
      additionalProperties: false
      required:
        [id, object, created, url, status, api_version, livemode, description, enabled_events, metadata]
      properties:
        id: {type: string, pattern: "^we_"}
        object: {const: webhook_endpoint}
        created: {type: integer}
        url: {type: string}
        status: {enum: [enabled, disabled]}
        api_version: {type: string}
        livemode: {type: boolean}
        description: {$ref: "#/components/schemas/Text"}
        enabled_events: {type: array, items: {type: string}}
        metadata: {$ref: "#/components/schemas/Metadata"}
        secret: {type: string, pattern: "^whsec_"}
    List:
      type: object
      additionalProperties: false
      required: [object, url, has_more, data]
      properties:
        object: {const: list}
        url: {type: string}
        has_more: {type: boolean}
        data: {type: array, maxItems: 100}
    ErrorResponse:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      additionalProperties: false
      required: [type, message]
      properties:
        type: {enum: [api_error, card_error, idempotency_error, invalid_request_error]}
        message: {type: string}
        code: {type: string}
        decline_code: {type: string}
        advice_code: {enum: [confirm_card_data, do_not_try_again, try_again_later]}
        network_decline_code: {type: string}
        network_advice_code: {type: string}
        param: {type: string}
        charge: {type: string, pattern: "^ch_", description: In versions before 2022-11-15.}
        payment_intent: {$ref: "#/components/schemas/PaymentIntent"}
        payment_method: {$ref: "#/components/schemas/PaymentMethod"}
        refund: {$ref: "#/components/schemas/Refund"}
        setup_intent: {$ref: "#/components/schemas/SetupIntent"}
