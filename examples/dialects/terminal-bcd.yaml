# A host in the style of terminal links: ISO 8583:1987 behind a two-byte length and a TPDU, with
# BCD digits, EBCDIC text and a retail MAC. It uses host capture. docs/dialects.md explains each key.
framing:
  length_bytes: 2
  header: "6000170000"

encoding:
  type: bcd
  digits: bcd
  text: ebcdic
  length: bcd

fields:
  62: ans...40
  120: ans....9999

time_zone: America/New_York

tables:
  entry_modes: {ecommerce: 812, mail_order: 012, stored: 102}
  conditions: {ecommerce: 59, mail_order: 08, stored: 59}
  card_usages: {single: "", first: F, customer_initiated: C, merchant_initiated: M}
  message_types: {sale: 0200, authorization: 0100, capture: 0220, refund: 0200}
  row_kinds: {sale: S, authorization: A, capture: C, refund: R}

# A merchant without a terminal id of its own uses this one.
defaults:
  terminal_id: WEB00001

rows:
  transaction: "{kind:row_kinds}{reference:12}{transaction_id:20}{amount:12}{currency:3}{settled:1}{fee:8}"
  total: "{currency:3}{charge_count:10}{charge_amount:16}{refund_count:10}{refund_amount:16}"

mac:
  algorithm: retail
  network_messages: false
  key_change:
    cipher: tdes_ecb
    key: {field: 48, pattern: "(.{32}).{6}"}
    check_value: {field: 48, pattern: ".{32}(.{6})"}

# An inquiry has the type of an authorization, so the processing code is matched too.
match: [3, 11, 37]

read:
  transaction_id: 62
  network_transaction_id: 63
  postal_code_check: {field: 44, pass: [Y, Z], fail: [A, N], unavailable: [U]}

messages:
  sale:
    type: 0200
    fields:
      2: "{card_number}"
      3: 000000
      4: "{amount}"
      7: "{time:MMddHHmmss}"
      11: "{stan}"
      12: "{local_time:HHmmss}"
      13: "{local_time:MMdd}"
      14: "{expiry_year}{expiry_month}"
      18: "{merchant_category}"
      22: "{entry_mode:entry_modes}"
      25: "{entry_mode:conditions}"
      37: "{reference}"
      41: "{terminal_id}"
      42: "{merchant_id}"
      43: "{descriptor:25}{merchant_city:13}{merchant_country:2}"
      # Subfields with a tag and a length. One without a value is left out.
      48:
        - "92{cvc:LL}"
        - "82{postal_code:LL}"
        - "83{address_line:LL}"
        - "42{eci:LL}"
        - "43{cryptogram_hex:LL}"
        - "2201{card_usage:card_usages}"
        - "63{network_transaction_id:LL}"
      49: "{currency}"
  authorization: {like: sale, type: 0100}
  capture:
    type: 0220
    fields:
      3: 000000
      4: "{amount}"
      7: "{time:MMddHHmmss}"
      11: "{stan}"
      37: "{reference}"
      41: "{terminal_id}"
      42: "{merchant_id}"
      49: "{currency}"
      62: "{transaction_id}"
  refund: {like: capture, type: 0200, fields: {3: 200000}}
  reversal_by_id:
    like: capture
    type: 0400
    repeat_type: 0401
    fields: {11: "{call_stan}"}
    codes: {matched: [00], unmatched: [25], already_settled: [21]}
  reversal:
    like: reversal_by_id
    fields:
      62: none
      90: "{kind:message_types}{stan}{original_time:MMddHHmmss}0000000000000000000000"
  inquiry:
    type: 0100
    fields: {3: 380000, 7: "{time:MMddHHmmss}", 11: "{call_stan}", 37: "{reference}", 42: "{merchant_id}"}
    read: {transactions: 120}
    codes: {approved: [00], declined: [05], not_found: [25], reversed: [79]}
  list_transactions:
    type: 0600
    fields: {3: 920000, 7: "{time:MMddHHmmss}", 11: "{call_stan}", 61: "{cursor}"}
    match: [3, 11]
    read:
      transactions: 120
      has_more: {field: 61, pattern: "(.).*"}
      next_cursor: {field: 61, pattern: ".(.*)"}
    codes: {ok: [00]}
  list_settled:
    like: list_transactions
    fields: {3: 940000, 60: "{batch_id}"}
    codes: {not_found: [25]}
  inquire_batch:
    type: 0500
    fields: {3: 930000, 7: "{time:MMddHHmmss}", 11: "{call_stan}", 60: "{batch_id}"}
    match: [3, 11]
    read: {totals: 120}
    codes: {ok: [00], not_found: [25]}
  close_batch:
    like: inquire_batch
    fields:
      3: 960000
      61: "{ignore_totals}"
      74: "{refund_count}"
      76: "{charge_count}"
      86: "{refund_amount}"
      88: "{charge_amount}"
    codes: {not_found: none, duplicate: [94], totals_mismatch: [95]}
  echo:
    type: 0800
    fields: {7: "{time:MMddHHmmss}", 11: "{call_stan}", 70: 301}
    match: [11]
    codes: {ok: [00]}
  sign_on: {like: echo, fields: {70: 001}}
