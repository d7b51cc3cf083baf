# The dialect of the simulators a and e, and of an acquirer whose configuration names none.
framing:
  length_bytes: 4

fields:
  48: n...4
  59: n...18
  62: ans...64
  # Inquiries, reports and batches carry the document of the JSON protocol.
  127: ans.......2000000

tables:
  message_types: {sale: 0200, authorization: 0100, capture: 0200, refund: 0200}
  processing_codes: {sale: 000000, authorization: 000000, capture: 000000, refund: 200000}
  entry_modes: {ecommerce: "", mail_order: 012, stored: 102}
  card_usages: {single: "", first: F, customer_initiated: C, merchant_initiated: M}

# The simulators serve any merchant.
defaults:
  merchant_id: ""
  merchant_category: ""

# A STAN is shared by an original and all of its reversals, so the host returns a call id.
match: [59]

read:
  transaction_id: 62
  network_transaction_id: 61
  advice_code: {field: 63, pattern: "8402([0-9]{2})"}
  cvc_check: {field: 44, pattern: "(.)..", pass: M, fail: N, unavailable: U}
  address_line_check: {field: 44, pattern: ".(.).", pass: M, fail: N, unavailable: U}
  postal_code_check: {field: 44, pattern: "..(.)", pass: M, fail: N, unavailable: U}

messages:
  sale:
    type: 0200
    fields:
      2: "{card_number}"
      3: 000000
      4: "{amount}"
      7: "{time:MMddHHmmss}"
      11: "{stan}"
      14: "{expiry_year}{expiry_month}"
      18: "{merchant_category}"
      22: "{entry_mode:entry_modes}"
      37: "{reference}"
      41: "{derived_terminal_id}"
      42: "{merchant_id}"
      43: "{descriptor}"
      48: "{cvc}"
      49: "{currency}"
      59: "{call_id}"
      120: "{address_line}"
      121: "{postal_code}"
      122: ["{card_usage:card_usages}", "{network_transaction_id}"]
      123: "{eci:2}{three_d_secure_version:LL}{cryptogram:LL}"
      124: "{three_d_secure_transaction_id}"
  authorization:
    like: sale
    type: 0100
  verification:
    like: authorization
    fields: {25: 51}
    codes: {approved: [00, 08, 11, 85]}
  capture:
    type: 0220
    fields:
      3: 000000
      4: "{amount}"
      7: "{time:MMddHHmmss}"
      11: "{stan}"
      37: "{reference}"
      41: "{derived_terminal_id}"
      42: "{merchant_id}"
      49: "{currency}"
      59: "{call_id}"
      62: "{transaction_id}"
  refund:
    like: capture
    type: 0200
    fields: {3: 200000}
    # No reason to decline. For a purchase that reserves no funds.
    codes: {approved: [85]}
  reversal_by_id:
    like: capture
    type: 0420
    repeat_type: 0421
    fields: {3: "{kind:processing_codes}"}
    codes:
      matched: [00]
      already_settled: [21]
      unmatched: [25]
      rate_limited: [RL]
      too_early: [TE]
  # It has its own type, which a host that knows only full reversals refuses.
  partial_reversal:
    like: reversal_by_id
    type: 0400
    repeat_type: 0401
    fields: {95: "{remaining_amount:12}"}
  reversal:
    like: reversal_by_id
    fields:
      2: "{card_number}"
      62: none
      90: "{kind:message_types}{stan}{original_time:MMddHHmmss}0000000000000000000000"
  inquiry:
    type: 0600
    fields: {3: 910000, 59: "{call_id}", 127: "{document}"}
    read: {document: 127}
  list_transactions: {like: inquiry, fields: {3: 920000}}
  inquire_batch: {like: inquiry, fields: {3: 930000}}
  list_settled: {like: inquiry, fields: {3: 940000}}
  list_disputes: {like: inquiry, fields: {3: 950000}}
  upload_batch_part: {like: inquiry, type: 0320, fields: {3: none}}
  close_batch: {like: inquiry, type: 0500, fields: {3: none}}
  echo:
    type: 0800
    fields: {7: "{time:MMddHHmmss}", 11: "{call_stan}", 59: "{call_id}", 70: 301}
    codes: {ok: [00]}
  sign_on: {like: echo, fields: {70: 001}}
