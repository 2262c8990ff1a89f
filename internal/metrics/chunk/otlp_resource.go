package chunk

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/config"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

const (
	namespaceKey = "service.namespace"
	nameKey      = "service.name"
	instanceKey  = "service.instance.id"
	// resourceLabel holds a resource's id in the series that have an instance of their own.
	resourceLabel = "otel_resource_id"
	// infoInterval is half of PromQL's usual lookback, in milliseconds.
	infoInterval = 150_000
)

// identityKeys are the attributes of which the translator makes job and instance.
var identityKeys = []string{namespaceKey, nameKey, instanceKey}

// moveIdentity leaves in to only the identifying attributes of from, and in from only the others.
func moveIdentity(from, to pcommon.Map) {
	to.Clear()
	for _, key := range identityKeys {
		if value, found := from.Get(key); found {
			value.MoveTo(to.PutEmpty(key))
		}
	}
	from.RemoveIf(func(key string, _ pcommon.Value) bool { return slices.Contains(identityKeys, key) })
}

// takePromotion removes signal.PromotionKey from a resource's attributes, and returns the keys that it lists.
func (d *otlpDecoder) takePromotion(attributes pcommon.Map) []string {
	value, found := attributes.Get(signal.PromotionKey)
	if !found {
		return nil
	}
	list := textsOf(value)
	d.refused = cmp.Or(d.refused, d.src.Charge(2*len(list)))
	attributes.Remove(signal.PromotionKey)
	keys := make([]string, 0, attributes.Len())
	for key := range attributes.All() {
		keys = append(keys, key)
	}
	isPromoted := signal.Promoted(list, keys)
	keys = slices.DeleteFunc(keys, func(key string) bool { return !isPromoted(key) })
	slices.Sort(keys)
	return slices.Compact(keys)
}

// textsOf returns a string, or the strings of an array. Unlike AsString, it returns no more than was sent.
func textsOf(value pcommon.Value) string {
	if value.Type() != pcommon.ValueTypeSlice {
		return value.Str()
	}
	var texts strings.Builder
	for _, item := range value.Slice().All() {
		texts.WriteByte(',')
		texts.WriteString(item.Str())
	}
	return texts.String()
}

// promote has the translator give some keys of the current resource to each point that lacks them.
func (d *otlpDecoder) promote(sortedKeys []string, others pcommon.Map) {
	d.promoted = sortedKeys
	d.usual.forgetResource()
	if len(sortedKeys) == 0 {
		return
	}
	for key, value := range others.All() {
		// A map's Put takes time by its length, and with one too many every point is rejected anyway.
		if _, found := slices.BinarySearch(sortedKeys, key); found && d.single.resource.Len() <= maxAttributes {
			value.CopyTo(d.single.resource.PutEmpty(key))
		}
	}
	d.settings.PromoteResourceAttributes = translator.NewPromoteResourceAttributes(config.OTLPConfig{PromoteResourceAttributes: sortedKeys})
}

// endPromotion comes before target_info, which has all the attributes anyway, and so stays the same series.
func (d *otlpDecoder) endPromotion() {
	d.settings = translation
	if len(d.promoted) > 0 {
		d.promote(nil, pcommon.Map{})
	}
	d.single.resource.RemoveIf(func(key string, _ pcommon.Value) bool { return !slices.Contains(identityKeys, key) })
	d.identityBytes = spelledBytes(d.single.resource)
}

// resourceID returns an id for a resource that has none, but has other attributes that may tell it
// from the rest of its service. It is part of stored series' labels, so it must never change.
func resourceID(identity, others pcommon.Map) string {
	instance, found := identity.Get(instanceKey)
	named := found && instance.Type() != pcommon.ValueTypeEmpty && (instance.Type() != pcommon.ValueTypeStr || instance.Str() != "")
	if named || others.Len() == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", hashAttributes(others))
}

// sourceOf returns the source of a scope's points, given the hash of its resource's other attributes.
// If the hash ever changed, every sender would seem to be restarted.
func sourceOf(resource uint64, scope pcommon.InstrumentationScope) (s series.Source) {
	name := scope.Name()
	hash := xxh3.HashStringSeed(name, xxh3.HashStringSeed(scope.Version(), resource)) + hashAttributes(scope.Attributes())
	s.Labels[series.Scope] = strings.ToValidUTF8(name[:min(len(name), maxScopeBytes)], "?")
	s.Labels[series.Sender] = fmt.Sprintf("%016x", hash)
	return s
}

// hashAttributes does not depend on their order.
func hashAttributes(attributes pcommon.Map) (sum uint64) {
	for key, value := range attributes.All() {
		sum += xxh3.HashStringSeed(key, hashValue(value))
	}
	return sum
}

func hashValue(v pcommon.Value) uint64 {
	hash := uint64(v.Type())
	switch v.Type() {
	case pcommon.ValueTypeMap:
		return hash + hashAttributes(v.Map())
	case pcommon.ValueTypeSlice:
		for _, item := range v.Slice().All() {
			hash = xxh3.HashStringSeed("item", hash) + hashValue(item)
		}
		return hash
	case pcommon.ValueTypeBytes:
		return xxh3.HashSeed(v.Bytes().AsRaw(), hash)
	}
	return xxh3.HashStringSeed(v.AsString(), hash)
}

// addTargetInfo describes the current resource by its attributes that do not identify it.
func (d *otlpDecoder) addTargetInfo(attributes pcommon.Map) {
	if attributes.Len() == 0 || d.full() {
		return
	}
	m := d.single.metric
	pmetric.NewMetric().MoveTo(m)
	m.SetName("target_info")
	m.SetDescription("Target metadata")
	point := m.SetEmptyGauge().DataPoints().AppendEmpty()
	point.SetIntValue(1)
	attributes.MoveTo(point.Attributes())
	d.beginMetric()
	d.delta = nil
	d.from(series.Source{}) // its labels tell the resource from others
	d.point = skipped{}
	before := d.rejected
	for _, t := range infoTimes(d.times) {
		point.SetTimestamp(pcommon.Timestamp(t * time.Millisecond.Nanoseconds()))
		d.addPoint(point.Attributes(), point.Timestamp())
		d.endPoint(false)
		if d.rejected > before || d.full() {
			return
		}
	}
}

// infoTimes picks from a resource's times so that each is at most infoInterval after one that is picked, and before another.
func infoTimes(times []int64) (picked []int64) {
	slices.Sort(times)
	times = slices.Compact(times)
	last := int64(math.MinInt64)
	for i, t := range times {
		if i == len(times)-1 || times[i+1] > last+infoInterval {
			picked = append(picked, t)
			last = t
		}
	}
	return picked
}
