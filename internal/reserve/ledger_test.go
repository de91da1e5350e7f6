package reserve

import "testing"

func expectBalance(t *testing.T, ledger *Ledger, expectedUnreserved, expectedReserved int64) {
	t.Helper()
	if unreserved, reserved := ledger.GetBalance(); unreserved != expectedUnreserved || reserved != expectedReserved {
		t.Errorf("%d bytes are unreserved and %d reserved, expected %d and %d", unreserved, reserved, expectedUnreserved, expectedReserved)
	}
}

func TestLedgerCountsEachByteOnce(t *testing.T) {
	var ledger Ledger
	ledger.SetSpareBytes(ledger.BeginMeasurement(), 100)
	first, second := ledger.NewReservation(), ledger.NewReservation()
	if !first.Extend(60, 0) || second.Extend(41, 0) || second.Extend(31, 10) || !second.Extend(50, -10) {
		t.Error("expected a reservation to succeed if and only if it leaves its margin")
	}
	second.Release()
	second.Release()
	expectBalance(t, &ledger, 40, 60)

	measurement := ledger.BeginMeasurement()
	first.RecordWritten(20)
	ledger.SetSpareBytes(measurement, 100) // it has missed the write
	expectBalance(t, &ledger, 40, 40)
	ledger.SetSpareBytes(ledger.BeginMeasurement(), 80)
	expectBalance(t, &ledger, 40, 40)

	first.Extend(70, 0)
	expectBalance(t, &ledger, 30, 50)
	first.Release()
	first.Extend(1000, 0)
	expectBalance(t, &ledger, 80, 0)
}
