# ISO 8583:1987 in ASCII. Every dialect inherits these settings, and states what differs.
framing:
  length_bytes: 2
  length_encoding: binary
  length_includes_itself: false

encoding:
  type: ascii
  bitmap: binary
  digits: ascii
  text: ascii
  binary: binary
  length: ascii

read:
  response_code: 39
  reference: 37
  amount: 4
  approval_code: 38

# The codes of ISO 8583:1987, Visa and Mastercard. 09, 68, 80, 91, 96 and the unlisted codes prove
# nothing, and put an operation in doubt.
codes:
  approved: [00, 08, 11]
  partial: [10]
  rejected: [30, 40]
  duplicate: [94]
  declined: [
    # Referrals, refusals without a reason, and cancellations by the cardholder.
    01, 02, 05, 17, 60, 66, 9G, R0, R1, R3,
    # Card pick-ups and fraud.
    04, 07, 34, 35, 36, 37, 59, 63, 67,
    # Unknown, closed and inactive cards and accounts.
    14, 15, 39, 42, 44, 46, 52, 53, 56, 72, 76, 77, 78,
    # PIN, cryptogram and cardholder verification.
    38, 55, 70, 71, 74, 75, 81, 86, 88, 89, 1A, 6P, Q1,
    # Limits.
    61, 65, N4, N8,
    # Mastercard's groups: life cycle, policy and security. Visa's 82 is a failed card check.
    79, 82, 83]
  invalid_operation: [
    # Invalid merchant, amount or original.
    03, 12, 13, 25, 84, Z5,
    # Transactions that are not permitted.
    57, 58, 62, 64, 93, 5C, B1, B2, N3, N5, R2]
  processing_error: [06, 92, Z3]
  stale_request: [19]
  expired_card: [33, 54]
  lost_card: [41]
  stolen_card: [43]
  insufficient_funds: [51]
  incorrect_cvc: [N7]

host_requests:
  type: 0800
  function: 70
  functions:
    sign_on: [001]
    sign_off: [002]
    key_change: [101, 161]
    # 201 announces the end of the host's business day.
    echo: [201, 270, 301]
  returned_fields: [7, 11, 70]
  accepted_code: 00
  refused_code: 40

fields:
  2: n..19          # card number
  3: n6             # processing code
  4: n12            # amount
  5: n12            # settlement amount
  6: n12            # billing amount
  7: n10            # transmission time
  8: n8             # billing fee
  9: n8             # settlement rate
  10: n8            # billing rate
  11: n6            # stan
  12: n6            # local time
  13: n4            # local date
  14: n4            # expiry
  15: n4            # settlement date
  16: n4            # conversion date
  17: n4            # capture date
  18: n4            # merchant category
  19: n3            # acquirer country
  20: n3            # card country
  21: n3            # forwarder country
  22: n3            # entry mode
  23: n3            # card sequence
  24: n3            # network id
  25: n2            # condition code
  26: n2            # pin capture code
  27: n1            # approval code length
  28: ans9          # transaction fee
  29: ans9          # settlement fee
  30: ans9          # transaction processing fee
  31: ans9          # settlement processing fee
  32: n..11         # acquirer id
  33: n..11         # forwarder id
  34: ans..28       # extended card number
  35: ans..37       # track 2
  36: ans...104     # track 3
  37: ans12         # retrieval reference
  38: ans6          # approval code
  39: ans2          # response code
  40: ans3          # service code
  41: ans8          # terminal id
  42: ans15         # merchant id
  43: ans40         # merchant name
  44: ans..25       # response data
  45: ans..76       # track 1
  46: ans...999     # reserved
  47: ans...999     # national
  48: ans...999     # private
  49: n3            # currency
  50: n3            # settlement currency
  51: n3            # billing currency
  52: b8            # pin block
  53: n16           # security control
  54: ans...120     # additional amounts
  55: ans...999     # chip data
  56: ans...999     # reserved
  57: ans...999     # national
  58: ans...999     # national
  59: ans...999     # national
  60: ans...999     # private
  61: ans...999     # private
  62: ans...999     # private
  63: ans...999     # private
  64: b8            # primary mac
  66: n1            # settlement code
  67: n2            # extended payment code
  68: n3            # receiver country
  69: n3            # settlement country
  70: n3            # network code
  71: n4            # message number
  72: n4            # last message number
  73: n6            # action date
  74: n10           # credit count
  75: n10           # credit reversal count
  76: n10           # debit count
  77: n10           # debit reversal count
  78: n10           # transfer count
  79: n10           # transfer reversal count
  80: n10           # inquiry count
  81: n10           # authorization count
  82: n12           # credit processing fee
  83: n12           # credit transaction fee
  84: n12           # debit processing fee
  85: n12           # debit transaction fee
  86: n16           # credit amount
  87: n16           # credit reversal amount
  88: n16           # debit amount
  89: n16           # debit reversal amount
  90: n42           # original data
  91: ans1          # file update code
  92: ans2          # file security code
  93: ans5          # response indicator
  94: ans7          # service indicator
  95: ans42         # replacement amounts
  96: b8            # message security code
  97: ans17         # net settlement amount
  98: ans25         # payee
  99: n..11         # settlement institution id
  100: n..11        # receiver id
  101: ans..17      # file name
  102: ans..28      # first account id
  103: ans..28      # second account id
  104: ans...100    # description
  105: ans...999    # reserved
  106: ans...999    # reserved
  107: ans...999    # reserved
  108: ans...999    # reserved
  109: ans...999    # reserved
  110: ans...999    # reserved
  111: ans...999    # reserved
  112: ans...999    # national
  113: ans...999    # national
  114: ans...999    # national
  115: ans...999    # national
  116: ans...999    # national
  117: ans...999    # national
  118: ans...999    # national
  119: ans...999    # national
  120: ans...999    # private
  121: ans...999    # private
  122: ans...999    # private
  123: ans...999    # private
  124: ans...999    # private
  125: ans...999    # private
  126: ans...999    # private
  127: ans...999    # private
  128: b8           # secondary mac
