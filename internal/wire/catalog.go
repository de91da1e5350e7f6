package wire

// CatalogGroup is the id of the catalog, the internal group that records the hosts and groups of a cluster.
const CatalogGroup GroupID = 0

// InheritedIncarnation is the incarnation of a cluster that was upgraded from disk format 1 or restored from a backup,
// and so has data without having been initialized. An incarnation that an initialization draws is odd.
const InheritedIncarnation = 2

// LineageCounterShift is the number of random bits in a lineage. A recovery adds one to the bits above them.
const LineageCounterShift = 48

// MakeLineage returns the lineage with the given recovery counter and the upper bits of random.
func MakeLineage(counter, random uint64) uint64 {
	return counter<<LineageCounterShift | random>>(64-LineageCounterShift) | 1
}

// CatalogStamp says how much a host knows of the catalog. Hosts compare stamps, so none has to poll the catalog.
type CatalogStamp struct {
	// Lineage is that of the catalog. Its counter starts at zero, so a catalog supersedes any with a lower lineage.
	Lineage uint64 `json:"lineage"`
	// Epoch rises with every change that concerns all hosts.
	Epoch uint64 `json:"epoch"`
}

// IsNewerThan reports whether s covers a change that other does not.
func (s CatalogStamp) IsNewerThan(other CatalogStamp) bool {
	return s.Lineage > other.Lineage || s.Lineage == other.Lineage && s.Epoch > other.Epoch
}

func (s CatalogStamp) appendTo(buffer []byte) []byte {
	return AppendUvarint(AppendUvarint(buffer, s.Lineage), s.Epoch)
}

func decodeCatalogStamp(d *Decoder) CatalogStamp {
	return CatalogStamp{Lineage: d.ReadUvarint(), Epoch: d.ReadUvarint()}
}

// CatalogMessage passes between the catalog agents of two hosts.
type CatalogMessage struct {
	IsConfirmed bool // a quorum of the catalog has confirmed the content, or a call on the sender has added the recipient
	Data        []byte
}

// Kind implements Body.
func (CatalogMessage) Kind() MessageKind { return KindCatalog }

// AppendTo implements Body.
func (m CatalogMessage) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendBytes(AppendBool(buffer, m.IsConfirmed), m.Data))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeCatalogMessage reads the body of a KindCatalog message.
func DecodeCatalogMessage(d *Decoder) CatalogMessage {
	m := CatalogMessage{IsConfirmed: d.ReadBool(), Data: d.ReadBytes()}
	d.ReadFields(m.visitFields)
	return m
}
