INSERT INTO shop_tag (slug) VALUES ('old');
INSERT INTO shop_product (name, price, notes) VALUES ('Lamp', 30, 'brass');
INSERT INTO shop_product_tags (product_id, tag_id) VALUES (1, 1);
